package dev.cenotaph.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Loop} on a daemon thread and the system's clocks. */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

  private final ScheduledExecutorService executor;

  /** Set by the first task. It needs no barrier, since no other thread can find itself here. */
  private @Nullable Thread thread;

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
  public void checkOnLoop() {
    Thread owner = thread;
    if (owner != Thread.currentThread()) {
      var bug =
          new IllegalStateException(
              "Thread %s made a call that only %s may make"
                  .formatted(
                      Thread.currentThread().getName(),
                      owner == null ? "a loop" : "the loop on " + owner.getName()));
      // The caller may be a future's callback, which would swallow the exception.
      LOG.error("A call was made on the wrong thread", bug);
      throw bug;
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

  private void run(Runnable task) {
    if (thread == null) {
      thread = Thread.currentThread();
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Fatal.halt("A task failed on " + Thread.currentThread().getName(), e);
    }
  }
}
