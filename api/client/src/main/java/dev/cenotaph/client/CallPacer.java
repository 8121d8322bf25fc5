package dev.cenotaph.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Enforces a minimum interval between calls of one kind, so that each carries a larger batch. Not
 * thread-safe.
 */
final class CallPacer {
  private final long gapNanos;
  private long nextAtNanos = System.nanoTime();

  CallPacer(Duration gap) {
    gapNanos = gap.toNanos();
  }

  /** Runs {@code then} when the next call may go: at once, if the last went long enough ago. */
  void next(Runnable then) {
    long now = System.nanoTime();
    long early = Math.max(0, nextAtNanos - now);
    nextAtNanos = now + early + gapNanos;
    if (early == 0) {
      then.run();
    } else {
      CompletableFuture.delayedExecutor(early, TimeUnit.NANOSECONDS, Runnable::run).execute(then);
    }
  }
}
