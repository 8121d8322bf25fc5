package dev.cenotaph.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DiskBudget;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Lets one piece of work run for a share of the time. Waiting for a busy disk or processor counts
 * as work, so it backs off as the node gets busier. What it writes is drawn from the {@link
 * DiskBudget}.
 */
public final class DutyCycle implements Throttle {
  /** The share for work that is in no hurry. */
  public static final double GENTLE = 0.1;

  /** The budget may have held a step up for long, and the disk may have recovered since. */
  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(10);

  private static final long SHORTEST_STINT_NANOS = MILLISECONDS.toNanos(2);
  private static final long LONGEST_NAP_NANOS = MILLISECONDS.toNanos(50);

  private final LongSupplier nanos;
  private final DoubleSupplier share;
  private final DoubleSupplier stretches;
  private volatile boolean cancelled;
  private final AtomicLong stintStartNanos = new AtomicLong();
  private volatile long nanosPerByte;

  /**
   * Starts the clock.
   *
   * @param share above 0 and up to 1. It is asked again during a rest, so it can rise as a deadline
   *     nears.
   */
  public DutyCycle(LongSupplier nanos, DoubleSupplier share) {
    // Without random rests, nodes that began together would take every step together.
    this(nanos, share, () -> ThreadLocalRandom.current().nextDouble(0.5, 1.5));
  }

  /** Each rest is multiplied by the next of the {@code stretches}. */
  public DutyCycle(LongSupplier nanos, DoubleSupplier share, DoubleSupplier stretches) {
    this.stretches = stretches;
    this.nanos = nanos;
    stintStartNanos.set(nanos.getAsLong());
    this.share = share;
  }

  /**
   * The share that rises evenly, by a constant factor, from gentle to all of the time.
   *
   * @param urgency gentle up to 0, and with no rests from 1
   */
  public static double shareAt(double urgency) {
    return Math.pow(GENTLE, 1 - Doubles.constrainToRange(urgency, 0, 1));
  }

  /** The share of the time that the work may have now. */
  public double share() {
    return share.getAsDouble();
  }

  /**
   * Has each byte that the work writes count as so much time. A disk that absorbs a burst makes the
   * work itself wait for little, and the syncs of other nodes for much.
   */
  public DutyCycle chargingForEachByte(long nanos) {
    nanosPerByte = nanos;
    return this;
  }

  @Override
  public void wrote(long bytes) {
    stintStartNanos.addAndGet(-bytes * nanosPerByte);
    DiskBudget.node().draw(bytes);
  }

  @Override
  public void rest() {
    long startNanos = nanos.getAsLong();
    long workedNanos = startNanos - stintStartNanos.get();
    double stretch = stretches.getAsDouble();
    while (!cancelled) {
      if (workedNanos < SHORTEST_STINT_NANOS) {
        return;
      }
      long owedNanos = (long) (stretch * workedNanos * (1 / share.getAsDouble() - 1));
      long leftNanos = Math.min(owedNanos, LONGEST_REST_NANOS) - (nanos.getAsLong() - startNanos);
      if (leftNanos <= 0) {
        stintStartNanos.set(nanos.getAsLong());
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
