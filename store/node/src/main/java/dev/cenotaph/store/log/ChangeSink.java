package dev.cenotaph.store.log;

import dev.cenotaph.engines.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where synced records go, in the log's order. */
public interface ChangeSink {
  /**
   * Queues records without blocking.
   *
   * @param through the offset that the log has been dealt with up to once they are applied
   * @return completes when these, and all before them, are applied
   */
  CompletableFuture<Void> apply(List<Change> changes, long through);
}
