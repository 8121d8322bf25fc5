/**
 * A copy's write log, the same for every engine.
 *
 * <p>The log is a run of numbered segment files. Each holds frames, and each frame is one group
 * commit. Only the frames of the last sync can be torn. A frame covers the offsets after its
 * predecessor's and need not hold a record for each, so records can be removed without moving
 * anyone's position.
 *
 * <p>A write's side file is synced, then its frame, on the primary and on a follower if it has any.
 * Only then does an engine, a replica or the client hear of it.
 */
package dev.cenotaph.store.log;
