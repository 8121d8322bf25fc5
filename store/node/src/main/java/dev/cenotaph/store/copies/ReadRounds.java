package dev.cenotaph.store.copies;

import dev.cenotaph.store.replication.NotPrimaryException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads until a follower has echoed a heartbeat that left after they arrived. A takeover must
 * seal this copy or that follower first, so no other primary had then confirmed a write. One round
 * is under way at a time. Guarded by the {@link Leader}'s lock.
 */
final class ReadRounds {
  private long sent;
  private @Nullable CompletableFuture<Void> underWay;
  private @Nullable CompletableFuture<Void> next;

  long sent() {
    return sent;
  }

  CompletableFuture<Void> join() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    return next;
  }

  /** Begins the next round if reads wait for one. The caller must then send it. */
  boolean begin() {
    if (underWay != null || next == null) {
      return false;
    }
    underWay = next;
    next = null;
    sent++;
    return true;
  }

  void echoed(long round) {
    CompletableFuture<Void> passed = underWay;
    if (passed != null && round >= sent) {
      underWay = null;
      passed.complete(null);
    }
  }

  void fail() {
    join().completeExceptionally(new NotPrimaryException());
    if (underWay != null) {
      underWay.completeExceptionally(new NotPrimaryException());
    }
  }
}
