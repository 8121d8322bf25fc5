package dev.cenotaph.client;

import dev.cenotaph.protocol.Limits;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A write that has room in its shard's budget and no outcome yet. */
final class PendingWrite extends Sendings {
  private static final Logger LOG = LoggerFactory.getLogger(PendingWrite.class);

  final Write write;
  final int bytes;
  final boolean urgent;

  /** Its length in a {@link PackedBatch}. */
  int packedBytes;

  /** Whether it must share every message with the write before it, so that both meet one fate. */
  boolean joins;

  final long queuedAtNanos = System.nanoTime();
  private final Consumer<Outcome> callback;
  private Outcome outcome = Outcomes.ACCEPTED;

  PendingWrite(Write write, boolean urgent, Consumer<Outcome> callback) {
    this.write = write;
    bytes = write.bytes();
    this.urgent = urgent;
    this.callback = callback;
  }

  /** What it takes of a node's window. */
  int weight() {
    return bytes + Limits.WRITE_OVERHEAD_BYTES;
  }

  /** Notes the outcome, to be delivered once no lock is held. */
  PendingWrite ending(Outcome how) {
    outcome = how;
    return this;
  }

  /** Frees the writes' room and then tells their callers, who may want that room. */
  static void deliver(List<PendingWrite> ended, Budget budget) {
    if (ended.isEmpty()) {
      return;
    }
    long bytes = 0;
    for (PendingWrite pending : ended) {
      bytes += pending.bytes;
    }
    budget.release(ended.size(), bytes);
    for (PendingWrite pending : ended) {
      try {
        pending.callback.accept(pending.outcome);
      } catch (Throwable e) {
        // Other JVM languages throw checked exceptions, and the other callers need their outcomes.
        LOG.error("A write's callback failed", e);
      }
    }
  }
}
