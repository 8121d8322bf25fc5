package dev.cenotaph.participant.rpc;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Times a sample of the barriers sent to one member. Those between samples cost one volatile read,
 * and no look at the clock.
 */
final class RoundTrips {
  private static final long ROUNDS_PER_SAMPLE = 16;

  private final Timer timer;
  private final LongSupplier nanos;
  private long nextSampleRound;
  private volatile long sentAtNanos;

  /** The round that is being timed, or 0. */
  private volatile long timedRound;

  RoundTrips(Timer timer, LongSupplier nanos) {
    this.nanos = nanos;
    this.timer = timer;
  }

  void sending(long round) {
    if (round >= nextSampleRound && timedRound == 0) {
      nextSampleRound = round + ROUNDS_PER_SAMPLE;
      sentAtNanos = nanos.getAsLong();
      timedRound = round;
    }
  }

  void answered(long round) {
    long timed = timedRound;
    if (timed != 0 && round >= timed) {
      timer.record(nanos.getAsLong() - sentAtNanos, TimeUnit.NANOSECONDS);
      timedRound = 0;
    }
  }

  /** Drops the sample when a stream breaks, because its barrier was lost and not slow. */
  void abandon() {
    timedRound = 0;
  }
}
