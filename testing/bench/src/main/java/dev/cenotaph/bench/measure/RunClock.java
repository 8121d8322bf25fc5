package dev.cenotaph.bench.measure;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** The run's one clock, in microseconds, and where on it the measured time lies. */
public final class RunClock {
  public static final long US_PER_S = 1_000_000;

  private final long originNanos = System.nanoTime();
  private final Instant origin = Instant.now();
  private volatile long fromUs = Long.MAX_VALUE;
  private volatile long toUs = Long.MAX_VALUE;

  public long nowUs() {
    return us(System.nanoTime());
  }

  /** The time of a {@link System#nanoTime} reading. */
  public long us(long nanos) {
    return (nanos - originNanos) / 1000;
  }

  /** The time of a reading of the wall clock, which is good only for figures. */
  public long us(Instant wallTime) {
    return ChronoUnit.MICROS.between(origin, wallTime);
  }

  public Instant wallTime(long timeUs) {
    return origin.plus(timeUs, ChronoUnit.MICROS);
  }

  /** Starts the warm-up now. */
  public void startTraffic(double warmupS, double durationS) {
    fromUs = nowUs() + (long) (warmupS * US_PER_S);
    toUs = atUs(durationS);
  }

  /** The time this many seconds after the end of warm-up. */
  public long atUs(double seconds) {
    return fromUs + (long) (seconds * US_PER_S);
  }

  /** How long after the end of warm-up a time is. */
  public long elapsedUs(long timeUs) {
    return timeUs - fromUs;
  }

  public boolean measured(long timeUs) {
    return fromUs <= timeUs && timeUs < toUs;
  }

  public void sleepUntil(long timeUs) throws InterruptedException {
    for (long leftUs = timeUs - nowUs(); leftUs > 0; leftUs = timeUs - nowUs()) {
      LockSupport.parkNanos(leftUs * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
