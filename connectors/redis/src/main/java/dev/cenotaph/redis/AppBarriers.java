package dev.cenotaph.redis;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes barriers for one app. One is under way at a time, and the calls that arrive meanwhile
 * share the next. Thread-safe.
 */
final class AppBarriers {
  /** No fence log is this long, so the server refuses a call that demands it. */
  static final long NOT_PASSED = Long.MAX_VALUE;

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final BarrierMail mail;
  private CompletableFuture<Long> latest = CompletableFuture.completedFuture(0L);

  /** The barrier that has not been asked for yet, which alone a new call may join. */
  private @Nullable CompletableFuture<Long> unsent;

  AppBarriers(BarrierMail mail) {
    this.mail = mail;
  }

  /**
   * The position that the server's fences must have reached, by a barrier that began after this
   * call. Throws {@link java.util.concurrent.CompletionException} if the server fails.
   */
  long pass() {
    // The earlier barrier's first caller came sooner, and so gives up sooner.
    long arrivedNanos = System.nanoTime();
    CompletableFuture<Long> mine;
    CompletableFuture<Long> earlier = null;
    synchronized (this) {
      if (unsent == null) {
        earlier = latest;
        unsent = new CompletableFuture<>();
        latest = unsent;
      }
      mine = unsent;
    }
    if (earlier != null) {
      earlier.exceptionally(failure -> NOT_PASSED).join();
      synchronized (this) {
        unsent = null;
      }
      mine.completeAsync(() -> ask(arrivedNanos), Runnable::run);
    }
    return mine.join();
  }

  /** It asks again at each turn, since an agent may have died with the request. */
  private long ask(long arrivedNanos) {
    String name = UUID.randomUUID().toString();
    while (System.nanoTime() - arrivedNanos < PATIENCE.toNanos() && mail.ask(name)) {
      Optional<Long> position = mail.awaitAnswer(name);
      if (position.isPresent()) {
        return position.get();
      }
    }
    return NOT_PASSED;
  }
}
