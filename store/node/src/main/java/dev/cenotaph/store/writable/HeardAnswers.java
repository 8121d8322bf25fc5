package dev.cenotaph.store.writable;

import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Holds an only copy's confirmations until the authority has heard of their commit. No other
 * machine would otherwise know of them, if the copy's disk were put back. Thread-safe.
 */
final class HeardAnswers {
  /** The writes are stored, so an authority that has gone away must not leave them in doubt. */
  private static final long PATIENCE_MS = 1000;

  private CompletableFuture<Void> heard = CompletableFuture.completedFuture(null);

  /** Call it at a commit, before that commit's writes are answered. */
  synchronized void holdUntil(CompletableFuture<Void> commitHeard) {
    heard = commitHeard.completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  private synchronized void answer(Runnable confirmation) {
    if (heard.isDone()) {
      confirmation.run();
    } else {
      heard = heard.thenRun(confirmation);
    }
  }

  Outcomes holding(Outcomes client) {
    return new Outcomes() {
      @Override
      public boolean permitted() {
        return client.permitted();
      }

      @Override
      public void accepted(List<Write> writes) {
        answer(() -> client.accepted(writes));
      }

      @Override
      public void refused(Write write, Refused refused) {
        client.refused(write, refused);
      }

      @Override
      public void turnedAway(List<Write> writes, TurnedAway why) {
        client.turnedAway(writes, why);
      }
    };
  }
}
