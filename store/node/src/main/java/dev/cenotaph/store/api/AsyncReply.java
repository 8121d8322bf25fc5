package dev.cenotaph.store.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Answers an HTTP call later, without holding a thread while it waits at the gate. */
final class AsyncReply {
  /** Writes the answer, and may block. */
  interface Writer<T> {
    void write(T result) throws IOException;
  }

  private AsyncReply() {}

  /** Moves to one of the server's threads first, even to fail, since the node's must not block. */
  static <T> void answer(Context context, CompletableFuture<T> result, Writer<T> writer) {
    context.future(
        () ->
            result.whenCompleteAsync(
                (value, failure) -> {
                  if (failure == null) {
                    try {
                      writer.write(value);
                    } catch (IOException e) {
                      throw new CompletionException(e);
                    }
                  }
                },
                context.req().getAsyncContext()::start));
  }
}
