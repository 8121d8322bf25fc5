/**
 * Doubles a store's shards while it serves. Shard r of n, the parent, keeps r of 2n. Its child, r +
 * n, takes the other half of its subjects, on the same nodes.
 *
 * <ol>
 *   <li>Preparing. Every copy shows that it is up, and copies its fence log for its child.
 *   <li>Cutting. The authority registers the children and raises the parent's modulus, so the
 *       parent turns away the child's subjects ({@link dev.cenotaph.store.split.Ownership}). Its
 *       primary commits a blank record, the cut, and reports it. No later record concerns the
 *       child. So any snapshot of the parent from then on has the child's rows exactly as they were
 *       at the cut, and each copy and replica makes its child from one in its own time.
 *   <li>Cleaning. Once every child runs, both halves drop the other's rows. Until all have, both
 *       sweep and answer for the erasures of either.
 * </ol>
 *
 * <p>{@link dev.cenotaph.store.split.CopySplit} takes one copy through the phases. The authority's
 * {@code SplitLedger} ends each phase once every copy has reported its part.
 */
package dev.cenotaph.store.split;
