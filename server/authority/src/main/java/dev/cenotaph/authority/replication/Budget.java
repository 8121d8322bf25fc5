package dev.cenotaph.authority.replication;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the work in flight, and turns away what does not fit. Any thread may call. */
public final class Budget {
  private final Semaphore free;
  private final Supplier<RuntimeException> refusal;

  public Budget(int capacity, Supplier<RuntimeException> refusal) {
    free = new Semaphore(capacity);
    this.refusal = refusal;
  }

  public <T> CompletableFuture<T> spend(int cost, Supplier<CompletableFuture<T>> work) {
    if (!free.tryAcquire(cost)) {
      return CompletableFuture.failedFuture(refusal.get());
    }
    return work.get().whenComplete((result, failure) -> free.release(cost));
  }
}
