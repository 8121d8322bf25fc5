package dev.cenotaph.client;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Repeats a step for as long as it has work. All of a JVM's tickers with one period tick at the
 * same moments, so that a network thread wakes once for all its streams.
 */
final class Ticker {
  private final Connection connection;
  private final long periodNanos;
  private final BooleanSupplier step;
  private final AtomicBoolean armed = new AtomicBoolean();
  private final Runnable tick = this::tick;

  /** The step returns whether it needs another tick. */
  Ticker(Connection connection, Duration period, BooleanSupplier step) {
    this.connection = connection;
    this.step = step;
    periodNanos = period.toNanos();
  }

  void wake() {
    if (!armed.get() && armed.compareAndSet(false, true)) {
      long untilBeat = periodNanos - Math.floorMod(System.nanoTime(), periodNanos);
      Future<?> unused = connection.after(Duration.ofNanos(untilBeat), tick);
    }
  }

  private void tick() {
    armed.set(false);
    if (step.getAsBoolean()) {
      wake();
    }
  }
}
