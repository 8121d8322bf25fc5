package dev.cenotaph.participant;

import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.StartReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an incarnation the only writer of a {@link RemoteEngine}'s store. Any other engine's files
 * are locked by its process, so there is nothing to do. Gate loop only.
 */
final class StoreOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwnership.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  final KeptHistory history;
  private final Engine engine;
  private final @Nullable RemoteEngine remote;
  private final @Nullable RememberedEngine remembered;
  private final Worker worker;
  private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
  private boolean taken;

  StoreOwnership(Engine engine, Worker worker) {
    this.engine = engine;
    remote = engine.asRemote().orElse(null);
    remembered = engine.asRemembered().orElse(null);
    this.worker = worker;
    history = new KeptHistory(worker.home());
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
    if (remote != null) {
      worker.run(remote::shutOutEarlierWriters, owned, error -> retry(error, () -> take(then)));
    } else {
      owned.run();
    }
  }

  /**
   * Runs {@code then} if no later process has taken over the store. A process that has been shut
   * out of the store must not replace its successor at the authority, or neither could work. Nor
   * must one that has reached a copy which the store has left behind.
   */
  void ifStillHeld(StartReply record, Runnable then) {
    if (remote != null) {
      worker.run(
          () -> {
            engine.commit(engine.progress());
            if (remembered != null) {
              remembered.requireHeir(record.getCustody().getHistory());
            }
          },
          then,
          error -> retry(error, () -> ifStillHeld(record, then)));
    } else {
      then.run();
    }
  }

  /** Gives the engine its history, if it has one, and then runs {@code then}. */
  void inherit(StartReply record, Runnable then) {
    if (remembered != null) {
      worker.run(
          () -> remembered.inherit(record.getCustody().getHistory(), history),
          then,
          error -> retry(error, () -> inherit(record, then)));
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
