package dev.cenotaph.agent;

import dev.cenotaph.core.ThreadLoop;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@link BarrierRequests}. An app asks again, so a request that fails is dropped. */
final class BarrierAnswerer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BarrierAnswerer.class);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(50);

  private final ThreadLoop loop = new ThreadLoop("app-barriers");
  private final BarrierRequests store;
  private final Supplier<CompletableFuture<Long>> barrier;

  BarrierAnswerer(BarrierRequests store, Supplier<CompletableFuture<Long>> barrier) {
    this.store = store;
    this.barrier = barrier;
    loop.execute(this::take);
  }

  private void take() {
    try {
      List<String> names = store.takeRequests();
      if (names.isEmpty()) {
        loop.execute(this::take);
        return;
      }
      barrier
          .get()
          .whenCompleteAsync(
              (position, failure) -> {
                if (failure == null) {
                  answer(names, position);
                } else {
                  retryAfter(failure);
                }
              },
              loop);
    } catch (IOException e) {
      retryAfter(e);
    }
  }

  private void answer(List<String> names, long position) {
    try {
      store.answerRequests(names, position);
      loop.execute(this::take);
    } catch (IOException e) {
      retryAfter(e);
    }
  }

  private void retryAfter(Throwable failure) {
    LOG.debug("An app's barrier was not answered: {}", failure.toString());
    loop.schedule(AFTER_FAILURE, this::take);
  }

  @Override
  public void close() {
    loop.close();
  }
}
