package dev.cenotaph.client;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The writes sent on one stream and not yet answered, by id. Not thread-safe. */
final class SentWrites {
  private final TreeMap<Long, Batch> byFirstId = new TreeMap<>();
  private long nextId = 1;
  private long newestBatchId;
  private long highestAnsweredId;

  /** Numbers the writes upwards from the id returned. */
  long add(PendingWrite[] writes, long nowNanos) {
    newestBatchId = nextId;
    nextId += writes.length;
    byFirstId.put(newestBatchId, new Batch(writes, nowNanos));
    return newestBatchId;
  }

  boolean isEmpty() {
    return byFirstId.isEmpty();
  }

  /** Whether nothing of the newest batch is answered. Stragglers, such as refusals, don't count. */
  boolean awaitsReply() {
    return highestAnsweredId < newestBatchId && !isEmpty();
  }

  /** How many batches, up to {@code max}, were sent after the last write that has been answered. */
  int silentBatches(int max) {
    Set<Long> silent = byFirstId.tailMap(highestAnsweredId, false).keySet();
    int count = 0;
    for (Iterator<Long> ids = silent.iterator(); count < max && ids.hasNext(); ids.next()) {
      count++;
    }
    return count;
  }

  /** How long ago a write was sent. One that has been given up on counts as very old. */
  long ageNanos(long id, long nowNanos) {
    Map.Entry<Long, Batch> entry = byFirstId.floorEntry(id);
    return entry == null ? Long.MAX_VALUE : nowNanos - entry.getValue().sentAtNanos;
  }

  boolean everAnswered() {
    return highestAnsweredId > 0;
  }

  /** Ends a run of writes, passing over any that have already ended. */
  void answer(long firstId, long count, Outcome outcome, List<PendingWrite> ended) {
    long end = firstId + count;
    highestAnsweredId = Math.max(highestAnsweredId, end - 1);
    Map.Entry<Long, Batch> entry = byFirstId.floorEntry(firstId);
    if (entry == null) {
      entry = byFirstId.firstEntry();
    }
    while (entry != null && entry.getKey() < end) {
      Long base = entry.getKey();
      if (entry.getValue().end(firstId - base, end - base, outcome, ended)) {
        byFirstId.remove(base);
      }
      entry = byFirstId.higherEntry(base);
    }
  }

  /** Ends every write that was sent no later than the given time. */
  void expire(long sentByNanos, Outcome outcome, List<PendingWrite> ended) {
    Iterator<Batch> oldestFirst = byFirstId.values().iterator();
    while (oldestFirst.hasNext()) {
      Batch batch = oldestFirst.next();
      if (batch.sentAtNanos - sentByNanos > 0) {
        return;
      }
      batch.end(0, Long.MAX_VALUE, outcome, ended);
      oldestFirst.remove();
    }
  }

  private static final class Batch {
    private final @Nullable PendingWrite[] writes;
    private final long sentAtNanos;
    private int unanswered;

    Batch(PendingWrite[] writes, long sentAtNanos) {
      this.writes = writes;
      this.sentAtNanos = sentAtNanos;
      unanswered = writes.length;
    }

    /** Returns whether the whole batch has now ended. */
    boolean end(long from, long to, Outcome outcome, List<PendingWrite> ended) {
      for (long i = Math.max(0, from); i < Math.min(to, writes.length); i++) {
        PendingWrite pending = writes[(int) i];
        if (pending != null) {
          writes[(int) i] = null;
          unanswered--;
          ended.add(pending.ending(outcome));
        }
      }
      return unanswered == 0;
    }
  }
}
