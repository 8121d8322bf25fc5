package dev.cenotaph.store.log;

import dev.cenotaph.engines.Change;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Holds one epoch's frames until both this copy and a follower have synced them, and then applies
 * and answers them in order, on whichever thread brought the later news. Thread-safe.
 */
final class CommitQueue {
  /** A frame's records, and the appends that end in it. */
  record Entry(long last, List<Change> changes, List<Append> appends) {}

  private final Queue<Entry> waiting = new ArrayDeque<>();
  private final ChangeSink sink;
  private final LongConsumer onCommit;
  private long synced;
  private long replicated;
  private long committed;
  private boolean abandoned;

  CommitQueue(long offset, ChangeSink sink, LongConsumer onCommit) {
    this.sink = sink;
    this.onCommit = onCommit;
    synced = offset;
    replicated = offset;
    committed = offset;
  }

  synchronized void add(Entry entry) {
    waiting.add(entry);
    release();
  }

  synchronized void synced(long offset) {
    synced = offset;
    release();
  }

  synchronized void replicated(long offset) {
    replicated = Math.max(replicated, offset);
    release();
  }

  /** Commits nothing more, and returns the end of what it has given to the sink. */
  synchronized long abandon() {
    abandoned = true;
    release();
    return committed;
  }

  synchronized boolean isEmpty() {
    return waiting.isEmpty();
  }

  private void release() {
    while (abandoned && !waiting.isEmpty()) {
      waiting.remove().appends().forEach(append -> append.abandoned(true));
    }
    while (!waiting.isEmpty() && waiting.element().last() <= Math.min(synced, replicated)) {
      Entry entry = waiting.remove();
      committed = entry.last();
      onCommit.accept(committed);
      // The engine's queue comes first, so that a read sent after an answer waits for the records.
      CompletableFuture<Void> applied = sink.apply(entry.changes(), committed);
      for (Append append : entry.appends()) {
        append.synced(applied);
      }
    }
  }
}
