package dev.cenotaph.client;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the tasks that arrive together on one thread of a pool, since waking a thread for each costs
 * more than a short task does. A task may still block: every few milliseconds, those that are
 * waiting are handed to the pool one by one.
 */
final class GroupedTasks implements Executor {
  private static final Executor AFTER_PATIENCE =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

  private final Executor pool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean draining = new AtomicBoolean();
  private final AtomicBoolean watched = new AtomicBoolean();

  GroupedTasks(Executor pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    start();
    watch();
  }

  private void start() {
    if (!draining.get() && !tasks.isEmpty() && draining.compareAndSet(false, true)) {
      pool.execute(this::drain);
    }
  }

  private void drain() {
    try {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
    } finally {
      draining.set(false);
      start();
    }
  }

  private void watch() {
    if (!watched.get() && !tasks.isEmpty() && watched.compareAndSet(false, true)) {
      AFTER_PATIENCE.execute(this::spread);
    }
  }

  private void spread() {
    watched.set(false);
    for (Runnable task; (task = tasks.poll()) != null; ) {
      pool.execute(task);
    }
  }
}
