package dev.cenotaph.client;

import java.time.Duration;

/**
 * Tells when one shard is sent more than it can store, and then limits the writes in flight to what
 * it accepts in a tenth of a second. The excess is turned away at once, and costs the node nothing.
 * Not thread-safe.
 *
 * <p>A node cannot see the writes that wait in sockets and clients, so this goes by the client's
 * own waits. They must have grown through a whole second in which the shard kept accepting writes.
 * A shard that is silent, as in a takeover, or that is catching up after that, is not overloaded.
 * journal/client-overload.md has the alternatives.
 */
final class Congestion {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** A shard that accepts nothing for this long has stalled, which is no overload. */
  private static final long STALL_NANOS = 3 * SAMPLE_NANOS;

  static final int LEAST_LIMIT = 64;

  private long answeredAt;
  private long sampleAt;
  private int sampleWrites;
  private long sampleWaitNanos = Long.MAX_VALUE;

  // Of the present run of samples in which every write was late.
  private long lateSince;
  private long firstWaitNanos;
  private long lateWrites;

  private int limit;
  private long limitedUntil;
  private boolean refused;

  Congestion(long nowNanos) {
    answeredAt = nowNanos;
    sampleAt = nowNanos;
    lateSince = nowNanos;
    limitedUntil = nowNanos;
  }

  boolean hasRoom(int inFlight, long nowNanos) {
    if (inFlight < limit || nowNanos - limitedUntil >= 0) {
      return true;
    }
    refused = true;
    return false;
  }

  /** Notes accepted writes, and how long the newest of them had waited. */
  void accepted(int writes, long waitNanos, long nowNanos) {
    if (waitNanos < SAMPLE_NANOS || nowNanos - answeredAt > STALL_NANOS) {
      beginRun(waitNanos, nowNanos);
    }
    answeredAt = nowNanos;
    sampleWrites += writes;
    lateWrites += writes;
    sampleWaitNanos = Math.min(sampleWaitNanos, waitNanos);
    if (nowNanos - sampleAt >= SAMPLE_NANOS) {
      judge(nowNanos);
      sampleAt = nowNanos;
      sampleWrites = 0;
      sampleWaitNanos = Long.MAX_VALUE;
      refused = false;
    }
  }

  private void judge(long nowNanos) {
    if (refused && nowNanos - limitedUntil < 0) {
      // The limit never falls. If it did, it would lower the rate that it is worked out from.
      limit = Math.max(limit, perSample(sampleWrites, nowNanos - sampleAt));
      limitedUntil = nowNanos + SECOND_NANOS;
    } else if (nowNanos - lateSince >= SECOND_NANOS) {
      if (sampleWaitNanos - Math.max(firstWaitNanos, SAMPLE_NANOS) >= SAMPLE_NANOS) {
        limit = Math.max(LEAST_LIMIT, perSample(lateWrites, nowNanos - lateSince));
        limitedUntil = nowNanos + SECOND_NANOS;
        beginRun(sampleWaitNanos, nowNanos);
      } else if (sampleWaitNanos < firstWaitNanos) {
        beginRun(sampleWaitNanos, nowNanos);
      }
    }
  }

  private void beginRun(long waitNanos, long nowNanos) {
    lateSince = nowNanos;
    firstWaitNanos = waitNanos;
    lateWrites = 0;
  }

  private static int perSample(long writes, long nanos) {
    return (int) ((double) writes * SAMPLE_NANOS / nanos);
  }
}
