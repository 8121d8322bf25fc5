package dev.cenotaph.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CancellationException;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Lets one piece of work run for a share of the time. Waiting for a busy disk or processor counts
 * as work, so it backs off as the node gets busier.
 */
public final class DutyCycle implements Throttle {
  /** The share for work that is in no hurry. */
  public static final double GENTLE = 0.1;

  private static final long SHORTEST_STINT_NANOS = MILLISECONDS.toNanos(2);
  private static final long LONGEST_NAP_NANOS = MILLISECONDS.toNanos(50);

  private final LongSupplier nanos;
  private final DoubleSupplier share;
  private volatile boolean cancelled;
  private volatile long stintStartNanos;

  /**
   * Starts the clock.
   *
   * @param share above 0 and up to 1. It is asked again during a rest, so it can rise as a deadline
   *     nears.
   */
  public DutyCycle(LongSupplier nanos, DoubleSupplier share) {
    this.nanos = nanos;
    stintStartNanos = nanos.getAsLong();
    this.share = share;
  }

  @Override
  public void rest() {
    long startNanos = nanos.getAsLong();
    long workedNanos = startNanos - stintStartNanos;
    while (!cancelled) {
      if (workedNanos < SHORTEST_STINT_NANOS) {
        return;
      }
      long owedNanos = (long) (workedNanos * (1 / share.getAsDouble() - 1));
      long leftNanos = owedNanos - (nanos.getAsLong() - startNanos);
      if (leftNanos <= 0) {
        stintStartNanos = nanos.getAsLong();
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Math.min(leftNanos, LONGEST_NAP_NANOS), NANOSECONDS);
    }
    throw new CancellationException("The work was stopped");
  }

  /** Stops the work at its next rest. Any thread may call. */
  public void cancel() {
    cancelled = true;
  }
}
