package dev.cenotaph.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A {@link Loop} on a daemon thread and the system's clocks. */
public final class ThreadLoop implements Loop, AutoCloseable {
  private final ScheduledExecutorService executor;

  public ThreadLoop(String name) {
    this(newThread(name));
  }

  /** Takes over an executor that has one thread. */
  public ThreadLoop(ScheduledExecutorService executor) {
    this.executor = executor;
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> run(task));
    } catch (RejectedExecutionException closed) {
      // A closed loop drops its work, as a crash would.
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      executor.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException closed) {
      // As in execute.
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long epochMillis() {
    return System.currentTimeMillis();
  }

  /** Like {@link #close}, but does not wait, so the loop's own thread may call it. */
  public void shutDown() {
    executor.shutdown();
  }

  /** Finishes the tasks that are due and drops the rest. Not for the loop's own thread. */
  @Override
  public void close() {
    executor.shutdown();
    try {
      executor.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static ScheduledExecutorService newThread(String name) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1, new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build());
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return executor;
  }

  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Fatal.halt("A task failed on " + Thread.currentThread().getName(), e);
    }
  }
}
