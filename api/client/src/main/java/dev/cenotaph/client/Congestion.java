package dev.cenotaph.client;

import com.google.common.primitives.Doubles;

/**
 * Decides when a client turns its own writes to one shard away. It is the only place where load is
 * shed, because a node just makes writes wait. Not thread-safe.
 *
 * <p>Writes are late either because the app sends more or because the shard does less, as in a
 * takeover. The first is overload. The second passes, and the shortest waits then come from keeping
 * every write in its place in the queue. So while writes are late, the client may have in flight
 * what it would have sent at its <i>usual rate</i>, with some slack, since the last accepted write
 * was queued. Any more is an <i>excess</i>. The client tells the node of that, and turns away what
 * does not fit the small window which the node then names, or what would wait for five seconds.
 *
 * <p>The usual rate is what it sent while the shard kept up. It counts for nothing once a working
 * shard has fallen 5 s behind, or keeps falling behind though it does as much as ever.
 * journal/overload.md has the alternatives.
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

  /** Waits are short while an excess is being turned away, so they cannot show its end. */
  private static final long EXCESS_LASTS_NANOS = 1_000_000_000;

  private static final double GROWING_S = 0.01;
  private static final double AS_MUCH_AS_EVER = 0.95;
  private static final int PERIODS_TO_OUTGROW = 2;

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
  private int outgrowingPeriods;
  private boolean outgrown;
  private boolean hadExcess;
  private long excessAt;

  boolean hasRoom(int inFlight, boolean fillsWindow, long nowNanos) {
    boolean late = waitS >= LATE_S;
    if (!late && !hasExcess(nowNanos)) {
      outgrown = false;
      return true;
    }
    double usualWrites =
        outgrown ? 0 : SLACK * usualPerS * ((nowNanos - queuedAt) / NANOS_PER_S + LATE_S);
    if (inFlight < LEAST_LIMIT + usualWrites) {
      return true;
    }
    double mostWrites = Math.max(acceptedPerS, periodWrites) * LONGEST_WAIT_S;
    boolean room = !fillsWindow && inFlight < LEAST_LIMIT + mostWrites;
    if (late || !room) {
      hadExcess = true;
      excessAt = nowNanos;
    }
    turnedAway |= !room;
    return room;
  }

  /** Whether the app has lately sent more than both its usual rate and the shard's. */
  boolean hasExcess(long nowNanos) {
    return hadExcess && nowNanos - excessAt < EXCESS_LASTS_NANOS;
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
    boolean fallsBehind = waitS >= LATE_S && waitGrewS > GROWING_S;
    boolean outgrows = fallsBehind && acceptedPerS >= AS_MUCH_AS_EVER * usualPerS;
    outgrowingPeriods = outgrows ? outgrowingPeriods + 1 : 0;
    if (Double.isInfinite(usualPerS)) {
      usualPerS = sentPerS;
    } else if (waitGrewS < STEADY_S && !fallsBehind && !turnedAway) {
      usualPerS += (sentPerS - usualPerS) / SMOOTHING;
    }
    // A silence of any length lies in one period, and counts for a second.
    behindS = Doubles.constrainToRange(behindS + Math.min(1, waitGrewS), 0, Math.max(0, waitS));
    outgrown |= behindS >= LONGEST_WAIT_S || outgrowingPeriods >= PERIODS_TO_OUTGROW;
  }
}
