/**
 * A hub: one node that serves hundreds of stores which have no node of their own.
 *
 * <p>Such a store keeps a <em>guard</em> for each subject, which its writers and its sweeps both
 * lock, and one <em>mark</em> beside its progress, which every sweep replaces. Any hub judges any
 * store's writes ({@code GateRoute}). One hub at a time sweeps each store, in these steps:
 *
 * <ol>
 *   <li>{@code Peers} picks the first hub that is up, in an order that every hub agrees on.
 *   <li>That hub's {@code Tenant} replaces the store's mark ({@code MarkedStore}). Any call that an
 *       earlier hub still sends then fails.
 *   <li>It starts an incarnation of the store at the authority, with the progress that lay beside
 *       the mark. The saga sweeps and counts through a {@code Sweeper}.
 *   <li>It reads the mark every second. Any other mark means a restore, or another hub. Either way
 *       the incarnation ends, and the next one goes on from the progress that it finds.
 * </ol>
 *
 * <p>So a timeout only starts a takeover, and the mark makes it safe. Decisions are made on the
 * gate's loop. Calls to a store block, and run on that store's own {@code SerialLoop}s.
 */
package dev.cenotaph.hub;
