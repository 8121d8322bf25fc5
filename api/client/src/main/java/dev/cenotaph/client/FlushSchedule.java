package dev.cenotaph.client;

import static java.time.temporal.ChronoUnit.NANOS;

import java.time.Duration;
import java.time.Instant;

/**
 * The moments at which a stream sends to a crowded node. They follow the time of day, so all of a
 * node's clients send together and share one barrier and one sync. All nodes have the same moments,
 * so that the members sync their marks together, and logs on one disk share its flushes. A wrong
 * clock only loses that sharing.
 *
 * <p>There is one flush in each linger period, or two while the node answers quickly. Not
 * thread-safe.
 */
final class FlushSchedule {
  /**
   * Response times are averaged over many batches, so that one pause does not change the schedule.
   */
  private static final int SMOOTHING = 128;

  /** Twice the messages gain nothing unless a round is over before the next begins. */
  private static final double QUICK_BELOW_LINGERS = 0.45;

  private static final double SLOW_ABOVE_LINGERS = 0.55;

  private final long lingerNanos;
  private long answerNanos;
  private volatile boolean quick;

  FlushSchedule(Duration linger) {
    lingerNanos = linger.toNanos();
    answerNanos = lingerNanos;
  }

  /** Records how long the node took to accept a batch. */
  void answered(long tookNanos, boolean crowded) {
    answerNanos += (Math.min(tookNanos, 2 * lingerNanos) - answerNanos) / SMOOTHING;
    double limit = quick ? SLOW_ABOVE_LINGERS : QUICK_BELOW_LINGERS;
    quick = crowded && answerNanos < limit * lingerNanos;
  }

  /** Whether there are two flushes in each linger period. Any thread may ask. */
  boolean isQuick() {
    return quick;
  }

  Times times(boolean quickly) {
    return new Times(quickly ? lingerNanos / 2 : lingerNanos);
  }

  /** Evenly spaced moments. */
  record Times(long periodNanos) {
    Duration untilNext(Instant now) {
      long sinceLast = Math.floorMod(Instant.EPOCH.until(now, NANOS), periodNanos);
      return Duration.ofNanos(periodNanos - sinceLast);
    }
  }
}
