package dev.cenotaph.authority.replication;

import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** How long a group's callers wait. */
final class Deadlines {
  static final int CALL_S = 5;

  private Deadlines() {}

  /** A future that fails as UNAVAILABLE, with this reason, unless it is completed in time. */
  static <T> CompletableFuture<T> future(String reason) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    timer
        .completeOnTimeout(true, CALL_S, TimeUnit.SECONDS)
        .thenAccept(
            expired -> {
              if (expired) {
                result.completeExceptionally(unavailable(reason));
              }
            });
    result.whenComplete((value, failure) -> timer.complete(false));
    return result;
  }

  static RuntimeException unavailable(String reason) {
    return Status.UNAVAILABLE.withDescription(reason).asRuntimeException();
  }
}
