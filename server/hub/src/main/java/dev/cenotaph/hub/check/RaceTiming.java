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

  /** As a share of the quickest sweep, so that a slow start leaves no lasting delay. */
  private double earliest;

  private int races;

  /** A sweep that waited for a lock says nothing of the distance. */
  private long quickestNanos = Long.MAX_VALUE;

  RaceTiming(Random random) {
    this.random = random;
  }

  /** From the start of the sweep. */
  long nextDelayNanos() {
    return (long) (earliest * quickestNanos) + random.nextLong(SPREAD_NANOS);
  }

  void ended(boolean aWriterWon, Duration sweep) {
    quickestNanos = Math.min(quickestNanos, sweep.toNanos());
    double step = 1.0 / (2 * ++races + 2);
    earliest = Math.max(0, earliest + (aWriterWon ? step : -step));
  }
}
