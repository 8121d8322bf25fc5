package dev.cenotaph.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends one job's writes, and retries each while the job is still ours.
 *
 * <p>A retry could pass a later write. So a write waits until the one before it in its line has
 * been accepted, and fails unsent if that one fails. A line is a row, or a whole store that shows
 * the order of its rows.
 */
final class JobWrites {
  private static final long FIRST_BACKOFF_MS = 5;
  private static final long MAX_BACKOFF_MS = 200;

  /** Not the handlers' executor, all of whose threads may be waiting for these writes. */
  private static final Executor COMPLETIONS = ForkJoinPool.commonPool();

  private record Line(String store, String key) {}

  private final WorkerListener listener;
  private final long visibleAtNanos;
  private final Consumer<Outcome> notAccepted;
  private final Map<Line, CompletableFuture<Void>> lastInLine = new HashMap<>();

  /**
   * @param notAccepted is told of a failure before the write's future fails
   */
  JobWrites(WorkerOptions options, Consumer<Outcome> notAccepted) {
    listener = options.listener();
    visibleAtNanos = System.nanoTime() + options.visibility().toNanos();
    this.notAccepted = notAccepted;
  }

  CompletableFuture<Void> send(StoreClient store, Write write) {
    Line line = new Line(store.name(), store.replacesRows() ? write.key() : "");
    CompletableFuture<Void> accepted = new CompletableFuture<>();
    CompletableFuture<Void> before;
    synchronized (this) {
      before = lastInLine.put(line, accepted);
    }
    if (before == null) {
      attempt(store, write, /* urgent= */ false, FIRST_BACKOFF_MS, accepted);
    } else {
      // It has waited already, so it does not linger too.
      before.whenCompleteAsync(
          (done, failure) -> {
            if (failure == null) {
              attempt(store, write, /* urgent= */ true, FIRST_BACKOFF_MS, accepted);
            } else {
              accepted.completeExceptionally(failure);
            }
          },
          COMPLETIONS);
    }
    // A handler that cancels its future, or gives it a timeout, must not let the next write pass.
    return accepted.copy();
  }

  private void attempt(
      StoreClient store,
      Write write,
      boolean urgent,
      long backoffMs,
      CompletableFuture<Void> accepted) {
    CompletableFuture.completedFuture(write)
        .thenCompose(
            now -> {
              Consumer<Outcome> watcher = listener.sending(store.name(), write);
              CompletableFuture<Outcome> answered = new CompletableFuture<>();
              store.tryWrite(write, urgent, answered::complete);
              return answered.whenComplete((outcome, never) -> watcher.accept(outcome));
            })
        .whenComplete(
            (outcome, failure) -> {
              if (failure != null) {
                COMPLETIONS.execute(() -> accepted.completeExceptionally(failure));
              } else if (outcome.retryable() && System.nanoTime() - visibleAtNanos < 0) {
                long nextMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs);
                CompletableFuture.delayedExecutor(backoffMs, TimeUnit.MILLISECONDS, COMPLETIONS)
                    .execute(() -> attempt(store, write, urgent, nextMs, accepted));
              } else {
                COMPLETIONS.execute(() -> end(outcome, accepted));
              }
            });
  }

  private void end(Outcome outcome, CompletableFuture<Void> accepted) {
    if (outcome instanceof Outcome.Accepted) {
      accepted.complete(null);
    } else {
      notAccepted.accept(outcome);
      accepted.completeExceptionally(new Job.WriteException(outcome));
    }
  }
}
