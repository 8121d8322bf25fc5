package dev.cenotaph.client;

import com.google.common.primitives.Doubles;

/**
 * Decides when a client turns its own writes to one shard away. It is the only place where load is
 * shed, because a node just makes writes wait. Not thread-safe.
 *
 * <p>Writes are late either because the app sends more or because the shard does less, as in a
 * takeover. The first is overload. The second passes, and the shortest waits then come from keeping
 * every write in its place in the queue. So while writes are late, the client may have in flight
 * the largest of three amounts:
 *
 * <ul>
 *   <li>what the shard accepts from it in a second
 *   <li>what fills the node's window, up to five seconds' worth. That keeps a shard busy even if
 *       its every answer takes over a second.
 *   <li>what it would have sent at its <i>usual rate</i>, with some slack, since the last accepted
 *       write was queued
 * </ul>
 *
 * <p>The usual rate is what it sent while the shard kept up. It is forgotten once a working shard
 * has fallen 5 s behind. journal/peak-takeovers.md has the alternatives.
 */
final class Congestion {
  /** So many writes are always allowed. */
  static final int LEAST_LIMIT = 64;

  private static final double NANOS_PER_S = 1e9;
  private static final double LATE_S = 0.25;
  private static final double SLACK = 1.25;

  /** In a period of a second or more, waits that grow by less than this count as steady. */
  private static final double STEADY_S = 0.1;

  private static final double LONGEST_WAIT_S = 5;
  private static final int SMOOTHING = 4;

  // Of the last accepted write.
  private long queuedAt;
  private double waitS;

  private boolean begun;
  private long periodBeganAt;
  private double waitAtBeginningS;
  private double periodWrites;
  private boolean turnedAway;

  private double acceptedPerS;
  private double usualPerS = Double.POSITIVE_INFINITY;
  private double behindS;

  boolean hasRoom(int inFlight, boolean fillsWindow, long nowNanos) {
    double busyWrites = Math.max(acceptedPerS, periodWrites) * (fillsWindow ? 1 : LONGEST_WAIT_S);
    double usualWrites = SLACK * usualPerS * ((nowNanos - queuedAt) / NANOS_PER_S + LATE_S);
    boolean room = waitS < LATE_S || inFlight < LEAST_LIMIT + Math.max(busyWrites, usualWrites);
    turnedAway |= !room;
    return room;
  }

  /** Notes accepted writes, and when the newest of them was queued. */
  void accepted(int writes, long queuedAtNanos, long nowNanos) {
    queuedAt = queuedAtNanos;
    waitS = (nowNanos - queuedAtNanos) / NANOS_PER_S;
    periodWrites += writes;
    double periodS = (nowNanos - periodBeganAt) / NANOS_PER_S;
    if (begun && periodS < 1) {
      return;
    }
    if (begun) {
      learn(periodS, waitS - waitAtBeginningS);
    }
    begun = true;
    periodBeganAt = nowNanos;
    waitAtBeginningS = waitS;
    periodWrites = 0;
    turnedAway = false;
  }

  private void learn(double periodS, double waitGrewS) {
    acceptedPerS = periodWrites / periodS;
    double sentPerS = periodWrites / Math.max(STEADY_S, periodS - waitGrewS);
    if (Double.isInfinite(usualPerS)) {
      usualPerS = sentPerS;
    } else if (waitGrewS < STEADY_S && !turnedAway) {
      usualPerS += (sentPerS - usualPerS) / SMOOTHING;
    }
    // A silence of any length lies in one period, and counts for a second.
    behindS = Doubles.constrainToRange(behindS + Math.min(1, waitGrewS), 0, Math.max(0, waitS));
    if (behindS >= LONGEST_WAIT_S) {
      usualPerS = 0;
    }
  }
}
