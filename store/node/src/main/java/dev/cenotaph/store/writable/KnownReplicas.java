package dev.cenotaph.store.writable;

import dev.cenotaph.store.data.CopyContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that a repair must hear. An only copy that has lost its log feeds none, so a replica
 * that is added after that holds nothing of the shard, and any list from after the loss will do.
 * One is fetched at once, in case the authority is down by the time of the repair. On the upkeep
 * thread.
 */
final class KnownReplicas {
  private final CopyContext context;
  private @Nullable CompletableFuture<List<String>> sinceLoss;

  KnownReplicas(CopyContext context) {
    this.context = context;
  }

  /** For each round of upkeep while the log is lost. */
  void logIsLost() {
    if (isOnlyCopy() && (sinceLoss == null || sinceLoss.isCompletedExceptionally())) {
      sinceLoss = ask();
    }
  }

  /**
   * It blocks.
   *
   * @throws IllegalStateException if the authority does not answer, and has not since the loss
   */
  List<String> list() {
    try {
      return ask().join();
    } catch (CompletionException e) {
      if (isOnlyCopy()
          && sinceLoss != null
          && sinceLoss.isDone()
          && !sinceLoss.isCompletedExceptionally()) {
        return sinceLoss.join();
      }
      throw new IllegalStateException(
          "The authority does not say which replicas there are. Ask again once it serves", e);
    }
  }

  private boolean isOnlyCopy() {
    return !context.peers().replicated();
  }

  private CompletableFuture<List<String>> ask() {
    return context.peers().replicasOf(context.identity().shard());
  }
}
