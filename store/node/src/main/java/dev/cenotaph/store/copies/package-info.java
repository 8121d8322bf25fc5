/**
 * Keeps a shard's copies alike, and chooses its primary. {@code testing/models/takeover.pml} checks
 * the rules.
 *
 * <p>A frame is committed when the primary and one follower of the in-sync set have synced it, and
 * only committed frames are answered, applied or backed up. To take over, a copy claims a new epoch
 * at the authority and seals the others, which then refuse older epochs. It leads if their answers
 * show that its log holds all that may have been committed ({@link
 * dev.cenotaph.store.copies.Coverage}). It serves once a follower has its log too, and the
 * authority has accepted the two as the new set. Time decides only when a copy tries.
 *
 * <p>{@link dev.cenotaph.store.copies.CopyLog} is the way in. Like the log, this code gets its
 * loops, disks and links from outside, so the simulation runs it as it is.
 */
package dev.cenotaph.store.copies;
