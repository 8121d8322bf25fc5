package dev.cenotaph.hub.check;

import java.time.Duration;
import java.util.Random;

/**
 * Chooses when a race's verdicts are let go. It moves towards the moment at which the writers and
 * the sweep reach the guard together, however far away the deployment is.
 */
final class RaceTiming {
  private static final long SPREAD_NANOS = Duration.ofMillis(8).toNanos();

  private final Random random;
  private long earliestNanos;
  private int races;

  /** A sweep that waited for a lock says nothing of the distance. */
  private long quickestNanos = Long.MAX_VALUE;

  RaceTiming(Random random) {
    this.random = random;
  }

  /** From the start of the sweep. */
  long nextDelayNanos() {
    return earliestNanos + random.nextLong(SPREAD_NANOS);
  }

  void ended(boolean aWriterWon, Duration sweep) {
    quickestNanos = Math.min(quickestNanos, sweep.toNanos());
    long step = quickestNanos / (2L * ++races + 2);
    earliestNanos = Math.max(0, earliestNanos + (aWriterWon ? step : -step));
  }
}
