package dev.cenotaph.participant.gate;

import com.google.common.math.StatsAccumulator;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The admitted writes that have yet to reach the engine. Reads and sweeps wait for them, so they
 * are limited to half a second of the engine's work, plus what has lately been on its way through
 * the log. Without that second part, a slow commit would leave the engine idle, and the limit would
 * then lower the pace that it is worked out from. Gate loop only, except for {@link #answered} and
 * {@link #settled}.
 */
final class Backlog {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long WORK_NANOS = Duration.ofMillis(500).toNanos();

  private final long leastLimitBytes;
  private final long mostLimitBytes;
  private final AtomicLong answeredBytes = new AtomicLong();
  private final AtomicLong settledBytes = new AtomicLong();

  private long admittedBytes;
  private long limitBytes;
  private long periodBeganAt;
  private long settledBefore;
  private StatsAccumulator unansweredBytes = new StatsAccumulator();

  Backlog(long memoryBytes, long nowNanos) {
    leastLimitBytes = memoryBytes / 12;
    mostLimitBytes = memoryBytes / 3;
    limitBytes = leastLimitBytes;
    periodBeganAt = nowNanos;
  }

  void admitted(long bytes) {
    admittedBytes += bytes;
  }

  void answered(long bytes) {
    answeredBytes.addAndGet(bytes);
  }

  /** Says that admitted writes have reached the engine, or never will. */
  void settled(long bytes) {
    settledBytes.addAndGet(bytes);
  }

  /** Whether another batch may be admitted now. */
  boolean hasRoom() {
    return admittedBytes - settledBytes.get() <= limitBytes;
  }

  /** To be called several times a second. */
  void followPace(long nowNanos) {
    unansweredBytes.add((double) (admittedBytes - answeredBytes.get()));
    long periodNanos = nowNanos - periodBeganAt;
    if (periodNanos >= PERIOD_NANOS) {
      long settled = settledBytes.get();
      long work = (long) ((double) (settled - settledBefore) * WORK_NANOS / periodNanos);
      limitBytes =
          Longs.constrainToRange(
              work + (long) unansweredBytes.mean(), leastLimitBytes, mostLimitBytes);
      unansweredBytes = new StatsAccumulator();
      settledBefore = settled;
      periodBeganAt = nowNanos;
    }
  }
}
