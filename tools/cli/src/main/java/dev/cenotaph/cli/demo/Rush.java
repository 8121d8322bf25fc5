package dev.cenotaph.cli.demo;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writers that each keep one write in flight to a store, and remember which were confirmed. None
 * sends a write again, so whatever rides through a fault is the client library's doing.
 */
final class Rush {
  private static final int WRITERS = 8;

  private final StoreClient store;
  private final Supplier<Write> next;
  private final List<Write> confirmed = new ArrayList<>();
  private int writing = WRITERS;
  private long longestNanos;
  private boolean stopped;
  private @Nullable String failure;

  private Rush(StoreClient store, Supplier<Write> next) {
    this.store = store;
    this.next = next;
  }

  static Rush start(StoreClient store, Supplier<Write> next) {
    Rush rush = new Rush(store, next);
    for (int writer = 0; writer < WRITERS; writer++) {
      rush.write();
    }
    return rush;
  }

  private void write() {
    Write write = next.get();
    long sentNanos = System.nanoTime();
    store.tryWrite(
        write,
        outcome -> {
          if (goesOnAfter(write, outcome, System.nanoTime() - sentNanos)) {
            ForkJoinPool.commonPool().execute(this::write);
          }
        });
  }

  private synchronized boolean goesOnAfter(Write write, Outcome outcome, long waitedNanos) {
    longestNanos = Math.max(longestNanos, waitedNanos);
    if (outcome instanceof Outcome.Accepted) {
      confirmed.add(write);
    } else {
      failure = write + " ended as " + outcome;
      stopped = true;
    }
    if (stopped) {
      writing--;
    }
    return !stopped;
  }

  synchronized void stop() {
    stopped = true;
  }

  /** Whether it has stopped, with every write accepted. Throws if one has failed. */
  synchronized boolean settled() {
    if (failure != null) {
      throw new Failure(Failure.Kind.FAILED, "The demo failed: " + failure);
    }
    return writing == 0;
  }

  synchronized List<Write> confirmed() {
    return List.copyOf(confirmed);
  }

  synchronized Duration longestWait() {
    return Duration.ofNanos(longestNanos);
  }
}
