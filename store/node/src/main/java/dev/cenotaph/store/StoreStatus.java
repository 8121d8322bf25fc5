package dev.cenotaph.store;

import org.jspecify.annotations.Nullable;

/**
 * Where a store node stands. Counts are since the process started.
 *
 * @param notServing why the node does not serve, or null if it does
 * @param notFollowing on a replica, why it is not following its primary, or null if it is
 * @param durableOffset the end of the log; on a replica, of the primary's log as last heard
 * @param appliedOffset how much of the log the engine holds
 * @param logStartOffset a primary's log holds the records after this one
 * @param replicaLagMs on a replica, how long it has known of a record without having applied it
 * @param replayedRecords log records that passed the gate on replay, and were applied
 * @param replayRefusedRecords log records that the gate refused on replay
 */
public record StoreStatus(
    @Nullable String notServing,
    @Nullable String notFollowing,
    long durableOffset,
    long appliedOffset,
    long logStartOffset,
    long replicaLagMs,
    long replayedRecords,
    long replayRefusedRecords) {
  public static final String AWAITING_AUTHORITY = "It is waiting for the authority";

  /** The one reason for not serving that may be no fault of the node's. */
  public static final String CUT_OFF = "It cannot reach a majority of the authority";

  StoreStatus outBecause(String why) {
    return new StoreStatus(
        why,
        notFollowing,
        durableOffset,
        appliedOffset,
        logStartOffset,
        replicaLagMs,
        replayedRecords,
        replayRefusedRecords);
  }
}
