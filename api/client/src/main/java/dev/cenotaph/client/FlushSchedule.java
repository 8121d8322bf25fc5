package dev.cenotaph.client;

import static java.time.temporal.ChronoUnit.NANOS;

import java.time.Duration;
import java.time.Instant;

/**
 * The moments at which a stream sends to a crowded node. They follow the time of day and the node's
 * name, so all of a node's clients send together and share one barrier and one sync, while
 * different nodes take turns on the client's threads. A wrong clock only loses that sharing.
 *
 * <p>There is one flush in each linger period, or two while the node answers quickly. Not
 * thread-safe.
 */
final class FlushSchedule {
  private static final int LANES = 8;

  /**
   * The shards of a store have consecutive name hashes. This stride spreads their flush times
   * apart.
   */
  private static final int LANE_STRIDE = 3;

  /**
   * Response times are averaged over many batches, so that one pause does not change the schedule.
   */
  private static final int SMOOTHING = 128;

  private static final double QUICK_BELOW_LINGERS = 0.55;
  private static final double SLOW_ABOVE_LINGERS = 0.7;

  private final long lingerNanos;
  private volatile long phaseNanos;
  private long answerNanos;
  private volatile boolean quick;

  FlushSchedule(String node, Duration linger) {
    lingerNanos = linger.toNanos();
    answerNanos = lingerNanos;
    follow(node);
  }

  /** Takes on the times of the node that the stream now goes to. */
  void follow(String node) {
    phaseNanos = lingerNanos / LANES * Math.floorMod(node.hashCode() * LANE_STRIDE, LANES);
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
    long periodNanos = quickly ? lingerNanos / 2 : lingerNanos;
    return new Times(periodNanos, phaseNanos % periodNanos);
  }

  /** Evenly spaced moments. */
  record Times(long periodNanos, long phaseNanos) {
    Duration untilNext(Instant now) {
      long sinceLast = Math.floorMod(Instant.EPOCH.until(now, NANOS) - phaseNanos, periodNanos);
      return Duration.ofNanos(periodNanos - sinceLast);
    }
  }
}
