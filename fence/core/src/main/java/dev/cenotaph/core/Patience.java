package dev.cenotaph.core;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * How long to wait for an answer before asking someone else too. It is a few times the usual wait,
 * so one peer's pause is soon passed by, and peers that are all slow get no more work. Not
 * thread-safe.
 */
public final class Patience {
  /** A peer that only has to wake up can take this long. */
  private static final long LEAST_NANOS = Duration.ofMillis(2).toNanos();

  private static final int TIMES_THE_USUAL = 3;
  private static final int SMOOTHING = 16;

  private final long mostNanos;
  private long usualNanos;

  /** It begins at its most, since nothing is usual yet. */
  public Patience(Duration most) {
    mostNanos = most.toNanos();
    usualNanos = mostNanos / TIMES_THE_USUAL + 1;
  }

  public void answeredAfter(long nanos) {
    usualNanos += (Math.min(nanos, mostNanos) - usualNanos) / SMOOTHING;
  }

  public long nanos() {
    return Longs.constrainToRange(TIMES_THE_USUAL * usualNanos, LEAST_NANOS, mostNanos);
  }
}
