package dev.cenotaph.client;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Helpers for the futures of gRPC calls. */
final class Futures {
  private Futures() {}

  /** Starts a call for each input, and gives their results in order. */
  static <T, R> CompletableFuture<List<R>> all(
      List<T> inputs, Function<T, CompletableFuture<R>> call) {
    List<CompletableFuture<R>> calls = inputs.stream().map(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
  }

  /** Whether the same call could succeed later, or on another node. */
  static boolean transientFailure(Throwable failure) {
    return switch (Status.fromThrowable(failure).getCode()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, CANCELLED, INTERNAL, UNKNOWN -> true;
      default -> false;
    };
  }
}
