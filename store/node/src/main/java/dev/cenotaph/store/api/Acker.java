package dev.cenotaph.store.api;

import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Finishes jobs for one call. It first passes the gate as a read does, because only that tells the
 * node that the caller's token is revoked, or that the store must serve nobody.
 *
 * @param routesBySubject whether the caller knows that the jobs' subjects are the named shard's
 */
record Acker(
    BoundedReads reads,
    OtherHalves halves,
    Claim claim,
    BooleanSupplier tokenStands,
    boolean routesBySubject) {
  /** The caller's token was revoked by the time that its ack had passed the gate. */
  static final class RevokedException extends RuntimeException {
    RevokedException() {
      super("The token was revoked");
    }
  }

  /** As {@link Store#ack}, but in every half of a split unless the caller routes by subject. */
  CompletableFuture<List<Long>> ack(Store queue, NamedShard named, List<Long> jobIds) {
    return reads
        .atGate(claim, () -> queue.passGate().thenApply(passed -> tokenStands.getAsBoolean()))
        .thenCompose(
            stands ->
                stands ? queue.ack(jobIds) : CompletableFuture.failedFuture(new RevokedException()))
        .thenCompose(
            unknown -> {
              named.requireModulus(queue);
              return routesBySubject
                  ? CompletableFuture.completedFuture(unknown)
                  : halves.ack(queue, jobIds, unknown);
            });
  }
}
