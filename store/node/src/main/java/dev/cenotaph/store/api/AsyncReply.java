package dev.cenotaph.store.api;

import dev.cenotaph.http.Exchange;
import dev.cenotaph.protocol.capacity.Capacity;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;

/** Answers an HTTP call later, without holding a thread while it waits at the gate. */
final class AsyncReply {
  /** Writes the answer, and may block. */
  interface Writer<T> {
    void write(T result) throws IOException;
  }

  private AsyncReply() {}

  /** For a short answer, which the server takes without blocking. */
  static <T> void answer(Context context, CompletableFuture<T> result, Writer<T> writer) {
    answer(context, result, value -> 0, writer);
  }

  /**
   * Moves to one of the server's threads first, even to fail, since the node's must not block. A
   * long answer waits for one of those that may be held up by a slow reader.
   */
  static <T> void answer(
      Context context, CompletableFuture<T> result, ToLongFunction<T> length, Writer<T> writer) {
    Exchange exchange = Exchange.of(context);
    CompletableFuture<T> inTurn =
        result.thenCompose(
            value ->
                length.applyAsLong(value) <= Capacity.SMALL_BYTES
                    ? result
                    : exchange.awaitSender().thenApply(turn -> value));
    context.future(
        () ->
            inTurn.whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) {
                    try {
                      writer.write(value);
                    } catch (IOException e) {
                      throw new CompletionException(e);
                    }
                  }
                },
                exchange.threads()));
  }
}
