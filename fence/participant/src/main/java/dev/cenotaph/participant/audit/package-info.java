/**
 * Makes each refused write a durable audit event before the refusal is answered.
 *
 * <p>{@code AuditShipper} sends events to the authority from the gate loop. Those that the
 * authority does not take in time go to the {@code Spool}, a file that is used on the audit-spool
 * loop, and {@code SpoolShipper} sends them later.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.audit;
