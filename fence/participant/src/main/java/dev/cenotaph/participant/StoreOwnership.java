package dev.cenotaph.participant;

import dev.cenotaph.participant.calls.Worker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an incarnation the only writer of a {@link RemoteEngine}'s store. Any other engine's files
 * are locked by its process, so there is nothing to do. Gate loop only.
 */
final class StoreOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  private final Engine engine;
  private final Worker worker;
  private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
  private boolean taken;

  StoreOwnership(Engine engine, Worker worker) {
    this.engine = engine;
    this.worker = worker;
  }

  boolean taken() {
    return taken;
  }

  /** Any thread may call. */
  CompletableFuture<Void> firstAttempt() {
    return firstAttempt;
  }

  void take(Runnable then) {
    Runnable owned =
        () -> {
          taken = true;
          firstAttempt.complete(null);
          then.run();
        };
    if (engine instanceof RemoteEngine remote) {
      worker.run(remote::shutOutEarlierWriters, owned, error -> retry(error, () -> take(then)));
    } else {
      owned.run();
    }
  }

  /**
   * Runs {@code then} if no later process has taken over the store. A process that has been shut
   * out of the store must not replace its successor at the authority, or neither could work.
   */
  void ifStillHeld(Runnable then) {
    if (engine instanceof RemoteEngine) {
      worker.run(
          () -> engine.commit(engine.progress()),
          then,
          error -> retry(error, () -> ifStillHeld(then)));
    } else {
      then.run();
    }
  }

  private void retry(Exception error, Runnable again) {
    if (!firstAttempt.completeExceptionally(error)) {
      LOG.warn("This node is not in charge of its store: {}", error.getMessage());
    }
    worker.home().schedule(AFTER_FAILURE, again);
  }
}
