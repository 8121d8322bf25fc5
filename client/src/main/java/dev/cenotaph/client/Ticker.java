package dev.cenotaph.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** A client's one timer. It ticks for all write streams together, and only while any is busy. */
final class Ticker implements AutoCloseable {
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("cenotaph-timer").build());
  private final List<BooleanSupplier> streams = new CopyOnWriteArrayList<>();
  private final AtomicBoolean armed = new AtomicBoolean();
  private final Duration period;

  Ticker(Duration period) {
    this.period = period;
    timer.setRemoveOnCancelPolicy(true);
  }

  /** Adds a step to each tick. It returns whether it needs another. */
  void add(BooleanSupplier step) {
    streams.add(step);
  }

  void wake() {
    if (!armed.get() && !closed() && armed.compareAndSet(false, true)) {
      after(period, this::tick);
    }
  }

  Future<?> after(Duration delay, Runnable step) {
    try {
      return timer.schedule(step, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException closed) {
      // The step still runs, so that it finds the client closed and tells its caller.
      return CompletableFuture.runAsync(step);
    }
  }

  boolean closed() {
    return timer.isShutdown();
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private void tick() {
    armed.set(false);
    for (BooleanSupplier stream : streams) {
      if (stream.getAsBoolean()) {
        wake();
      }
    }
  }
}
