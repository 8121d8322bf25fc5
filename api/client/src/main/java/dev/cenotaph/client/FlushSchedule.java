package dev.cenotaph.client;

import static java.time.temporal.ChronoUnit.NANOS;

import java.time.Duration;
import java.time.Instant;

/**
 * The moments at which a stream sends to a crowded node. They follow the time of day and the node's
 * name, so all of a node's clients send together and share one barrier and one sync, while
 * different nodes take turns on the client's threads. A wrong clock only loses that sharing.
 *
 * <p>The beat is once a linger, and twice while the node answers quickly. Not thread-safe.
 */
final class FlushSchedule {
  private static final int LANES = 8;

  /** Keeps a store's shards, whose names hash to neighbours, in lanes far apart. */
  private static final int LANE_STRIDE = 3;

  /** One pause of the node must not change the beat. */
  private static final int SMOOTHING = 128;

  private static final double QUICK_BELOW_LINGERS = 0.55;
  private static final double SLOW_ABOVE_LINGERS = 0.7;

  private final long lingerNanos;
  private final long phaseNanos;
  private long answerNanos;
  private volatile boolean quick;

  FlushSchedule(String node, Duration linger) {
    lingerNanos = linger.toNanos();
    phaseNanos = lingerNanos / LANES * Math.floorMod(node.hashCode() * LANE_STRIDE, LANES);
    answerNanos = lingerNanos;
  }

  /** A batch has been accepted this long after it was sent. */
  void answered(long tookNanos, boolean crowded) {
    answerNanos += (Math.min(tookNanos, 2 * lingerNanos) - answerNanos) / SMOOTHING;
    double limit = quick ? SLOW_ABOVE_LINGERS : QUICK_BELOW_LINGERS;
    quick = crowded && answerNanos < limit * lingerNanos;
  }

  /** Any thread may ask. */
  Duration untilNext(Instant now) {
    long periodNanos = quick ? lingerNanos / 2 : lingerNanos;
    long sinceLast = Math.floorMod(Instant.EPOCH.until(now, NANOS) - phaseNanos, periodNanos);
    return Duration.ofNanos(periodNanos - sinceLast);
  }
}
