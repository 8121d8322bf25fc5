/**
 * Runs a store as a participant in erasures. A store implements the interfaces in the artifact
 * cenotaph-store-api, which share this package, and starts a {@link
 * dev.cenotaph.participant.LiveParticipant}.
 *
 * <p>{@code Wiring} builds the parts in the subpackages, and {@code LifeCycle} takes them from a
 * start to serving. Their state has no locks, because it belongs to one thread, the gate loop. Each
 * part checks that when it is called. Calls to the store, and syncs, are made on other loops.
 */
package dev.cenotaph.participant;
