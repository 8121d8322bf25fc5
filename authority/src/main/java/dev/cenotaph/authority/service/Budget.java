package dev.cenotaph.authority.service;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the work in flight, and turns away what does not fit. Any thread may call. */
final class Budget {
  private final Semaphore free;
  private final String what;

  Budget(int capacity, String what) {
    free = new Semaphore(capacity);
    this.what = what;
  }

  <T> CompletableFuture<T> spend(int cost, Supplier<CompletableFuture<T>> work) {
    if (!free.tryAcquire(cost)) {
      return CompletableFuture.failedFuture(
          new UnavailableException("Too many " + what + " are waiting on this authority node"));
    }
    return work.get().whenComplete((result, failure) -> free.release(cost));
  }
}
