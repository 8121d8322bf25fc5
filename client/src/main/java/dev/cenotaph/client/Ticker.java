package dev.cenotaph.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * A client's timer. It ticks for all write streams together, and only while any is busy. All of a
 * JVM's clients share a few threads and tick at the same moments, so that those wake once for all.
 */
final class Ticker implements AutoCloseable {
  private static final ScheduledThreadPoolExecutor TIMER = newTimer();

  private final List<BooleanSupplier> streams = new CopyOnWriteArrayList<>();
  private final AtomicBoolean armed = new AtomicBoolean();
  private final long periodNanos;
  private volatile boolean closed;

  Ticker(Duration period) {
    periodNanos = period.toNanos();
  }

  /** Adds a step to each tick. It returns whether it needs another. */
  void add(BooleanSupplier step) {
    streams.add(step);
  }

  void wake() {
    if (!armed.get() && !closed && armed.compareAndSet(false, true)) {
      after(
          Duration.ofNanos(periodNanos - Math.floorMod(System.nanoTime(), periodNanos)),
          this::tick);
    }
  }

  /** The step runs even if the client has closed, so that it can tell its caller. */
  Future<?> after(Duration delay, Runnable step) {
    return TIMER.schedule(step, closed ? 0 : delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean closed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void tick() {
    armed.set(false);
    for (BooleanSupplier stream : streams) {
      if (stream.getAsBoolean()) {
        wake();
      }
    }
  }

  private static ScheduledThreadPoolExecutor newTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1 + Runtime.getRuntime().availableProcessors() / 16,
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("cenotaph-timer").build());
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(1, TimeUnit.MINUTES);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }
}
