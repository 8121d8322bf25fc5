package dev.cenotaph.authority.archive;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shipment for the changes that wait to be acknowledged. Those that arrive during one share
 * the next. If that is overdue before it can begin, nobody waits until it does. Any thread may
 * call.
 */
final class Flushes {
  private final Executor thread;
  private final Runnable ship;
  private final Duration patience;
  private @Nullable CompletableFuture<Void> next;

  Flushes(Executor thread, Runnable ship, Duration patience) {
    this.thread = thread;
    this.ship = ship;
    this.patience = patience;
  }

  /** Completes when a shipment that began after the call has ended, or is overdue. */
  synchronized CompletableFuture<?> request() {
    if (next != null) {
      return next;
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    thread.execute(() -> run(done));
    next = done.completeOnTimeout(null, patience.toNanos(), NANOSECONDS);
    return done;
  }

  private void run(CompletableFuture<Void> done) {
    synchronized (this) {
      next = null;
    }
    ship.run();
    done.complete(null);
  }
}
