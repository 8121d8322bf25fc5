/**
 * The node's part of each erasure: drain, sweep, make durable, verify, and confirm.
 *
 * <p>{@code Saga} takes work from the fence log and runs a {@code SweepPass} for each batch, as
 * fast as the {@code SweepBudget} allows. {@code Receipts} tells the authority the result. All
 * decisions are made on the gate loop. Calls to the store block, so they go to the engine, commit,
 * count and verify loops.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.saga;
