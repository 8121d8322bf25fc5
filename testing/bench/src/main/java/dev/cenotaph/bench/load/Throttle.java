package dev.cenotaph.bench.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;

/**
 * Keeps a few requests in flight at a time. The newest goes first, so that a check made for one
 * moment does not wait behind those of a burst. A caller queues no more than one per subject.
 */
public final class Throttle {
  private final Tasks tasks;
  private final int limit;
  private final Deque<Supplier<CompletableFuture<?>>> waiting = new ArrayDeque<>();
  private int running;

  public Throttle(Tasks tasks, int limit) {
    this.tasks = tasks;
    this.limit = limit;
  }

  /** A request that fails fails the run. */
  public void submit(Supplier<CompletableFuture<?>> request) {
    synchronized (this) {
      if (running == limit) {
        waiting.push(request);
        return;
      }
      running++;
    }
    start(request);
  }

  public void drain() throws InterruptedException {
    tasks.await(this::idle, Duration.ofDays(1));
  }

  private synchronized boolean idle() {
    return running == 0;
  }

  private void start(Supplier<CompletableFuture<?>> request) {
    // Going on from another thread keeps the stack short when requests end at once.
    tasks.watch(tasks.watch(request.get()).thenRunAsync(this::next, ForkJoinPool.commonPool()));
  }

  private void next() {
    Supplier<CompletableFuture<?>> request;
    synchronized (this) {
      request = waiting.poll();
      if (request == null) {
        running--;
        return;
      }
    }
    start(request);
  }
}
