package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The nodes on other machines that may keep a copy of this node's spooled refusals. */
public interface SpoolPeers {
  /** None for a store with one copy. The list may grow. */
  List<String> names();

  /** Completes once the batches are durable in that node's spool. It must not block. */
  CompletionStage<?> keep(String name, List<RefusalBatch> batches);
}
