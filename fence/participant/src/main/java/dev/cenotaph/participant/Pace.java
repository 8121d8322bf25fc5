package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/** The sweeper's budget: the slower the node's own writes are, the longer it rests. */
final class Pace {
  /** At this write latency the sweeper rests as long as it works. */
  private static final double EVEN_SPLIT_NANOS = Duration.ofMillis(20).toNanos();

  private static final double MAX_REST_FACTOR = 3;

  /** Every node sweeps a huge subject at the same moment, so each must take less of a machine. */
  private static final double HUGE_EVEN_SPLIT_NANOS = Duration.ofMillis(4).toNanos();

  private static final double HUGE_MAX_REST_FACTOR = 2;

  private static final long MEMORY_NANOS = Duration.ofMillis(200).toNanos();
  private static final int SMOOTHING = 16;

  private final Loop loop;

  // Updated from several threads without a lock: a lost sample does not matter.
  private volatile long latencyNanos;
  private volatile long observedAt;

  Pace(Loop loop) {
    this.loop = loop;
  }

  /** Notes that writes admitted at {@code admittedAt} have reached the engine. */
  void wrote(long admittedAt) {
    long now = loop.nanos();
    long smoothed = latencyNanos;
    latencyNanos = smoothed + (now - admittedAt - smoothed) / SMOOTHING;
    observedAt = now;
  }

  Duration restAfter(long workNanos) {
    return rest(workNanos, Math.min(latencyNanos / EVEN_SPLIT_NANOS, MAX_REST_FACTOR));
  }

  /** After a chunk of a subject that has more. */
  Duration restAfterChunk(long workNanos) {
    return rest(workNanos, Math.min(latencyNanos / HUGE_EVEN_SPLIT_NANOS, HUGE_MAX_REST_FACTOR));
  }

  private Duration rest(long workNanos, double factor) {
    if (loop.nanos() - observedAt > MEMORY_NANOS) {
      return Duration.ZERO;
    }
    return Duration.ofNanos((long) (Math.min(workNanos, MEMORY_NANOS) * factor));
  }
}
