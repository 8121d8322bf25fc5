package dev.cenotaph.client;

import dev.cenotaph.protocol.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One shard's writes that have never been sent, and when the next batch of them is due. Not
 * thread-safe.
 *
 * <p>A message costs far more than a write inside one. So a write leaves at once if the last batch
 * has been answered. Otherwise it waits, with those that follow it, for that answer, for a batch
 * worth sending, or for the {@link FlushSchedule}, whichever is first. To a node that says it is
 * crowded, a client whose writes overlap sends only at the scheduled times. Workers' results always
 * wait for those times, because no person is waiting for them.
 */
final class WriteQueue {
  static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int MAX_BATCH_WRITES = 2048;
  private static final int WORTHWHILE_WRITES = 64;
  private static final int WORTHWHILE_BYTES = 64 << 10;
  private static final int WORTHWHILE_WHEN_CROWDED = 512;
  private static final long OVERLAP_MEMORY_NANOS = 1_000_000_000;

  /**
   * A batch of only refused writes gets no reply until they are audited, so a few unanswered
   * batches do not stop the scheduled flushes.
   */
  private static final int SILENT_BATCHES_WHEN_SCHEDULED = 4;

  /** Over a real network, even a healthy node has this many unanswered batches besides the last. */
  private static final int SILENT_BATCHES_WHEN_HEALTHY = 2;

  private static final int MAX_LINGERS = 8;

  private final SentWrites sent;
  private final long lingerNanos;
  private final Deque<PackedBatch> queue = new ArrayDeque<>(2);
  private int queuedWrites;
  private int lastBatchBytes;
  private long windowBytes = Long.MAX_VALUE;

  /** How many writes must leave before no urgent one is left. */
  private int throughLastUrgent;

  private long overlapUntilNanos = System.nanoTime();

  /** {@code sent} holds the batches that are ahead of the queue. */
  WriteQueue(SentWrites sent, Duration linger) {
    this.sent = sent;
    lingerNanos = linger.toNanos();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Takes a node's word on how much it wants to have unanswered. */
  void window(long bytes) {
    windowBytes = bytes;
  }

  /** Writes wait here more cheaply than in a node, which would have to turn them away. */
  boolean windowIsFull() {
    return sent.weight() >= windowBytes;
  }

  /** A write that {@code joins} the one before it goes in the same batch, however full. */
  void add(PendingWrite pending, boolean joins) {
    PackedBatch last = queue.peekLast();
    if (last != null || !sent.isEmpty()) {
      overlapUntilNanos = pending.queuedAtNanos + OVERLAP_MEMORY_NANOS;
    }
    if (last == null || (!joins && !hasRoom(last, pending))) {
      last = new PackedBatch(pending.bytes + Math.min(lastBatchBytes, WORTHWHILE_BYTES));
      queue.add(last);
    }
    last.add(pending);
    queuedWrites++;
    if (pending.urgent) {
      throughLastUrgent = queuedWrites;
    }
  }

  /** The last batch may overshoot the window, so each is a small part of it. */
  private boolean hasRoom(PackedBatch batch, PendingWrite pending) {
    return batch.size() < MAX_BATCH_WRITES
        && batch.length() + pending.bytes <= MAX_BATCH_BYTES
        && batch.length() + (long) batch.size() * Limits.WRITE_OVERHEAD_BYTES < windowBytes / 4;
  }

  PackedBatch takeBatch() {
    PackedBatch batch = queue.remove();
    lastBatchBytes = batch.length();
    removed(batch.size());
    return batch;
  }

  /** Moves the writes that {@code taken} accepts. Those that shared a batch still do. */
  void splitOff(WriteQueue child, Predicate<PendingWrite> taken) {
    for (int left = queue.size(); left > 0; left--) {
      Set<WriteQueue> begun = new HashSet<>();
      for (PendingWrite pending : takeBatch().writes()) {
        WriteQueue to = taken.test(pending) ? child : this;
        if (begun.add(to)) {
          to.queue.add(new PackedBatch(pending.bytes));
        }
        to.add(pending, /* joins= */ true);
      }
    }
  }

  boolean due(long nowNanos, boolean scheduled, boolean crowded) {
    if (queue.isEmpty()) {
      return false;
    }
    if (scheduled && sent.silentBatches(MAX_LINGERS) < SILENT_BATCHES_WHEN_SCHEDULED) {
      return true;
    }
    if ((crowded || throughLastUrgent == 0) && nowNanos - overlapUntilNanos < 0) {
      return queuedWrites >= WORTHWHILE_WHEN_CROWDED
          || (scheduled && lingered(nowNanos - queue.element().oldest().queuedAtNanos));
    }
    return !sent.awaitsReply()
        || queuedWrites >= WORTHWHILE_WRITES
        || queue.size() > 1
        || queue.element().length() >= WORTHWHILE_BYTES
        || lingered(nowNanos - queue.element().oldest().queuedAtNanos);
  }

  /** The linger grows with each silent batch, so that a node short of CPU gets fewer messages. */
  private boolean lingered(long waitedNanos) {
    if (waitedNanos < lingerNanos) {
      return false;
    }
    int silent = sent.silentBatches(MAX_LINGERS + SILENT_BATCHES_WHEN_HEALTHY);
    return waitedNanos >= lingerNanos * (silent - SILENT_BATCHES_WHEN_HEALTHY);
  }

  void expire(long queuedByNanos, Supplier<Outcome> outcome, List<PendingWrite> ended) {
    while (!queue.isEmpty() && queue.element().oldest().queuedAtNanos - queuedByNanos <= 0) {
      ended.add(queue.element().removeOldest().ending(outcome.get()));
      removed(1);
      if (queue.element().size() == 0) {
        queue.remove();
      }
    }
  }

  private void removed(int writes) {
    queuedWrites -= writes;
    throughLastUrgent = Math.max(0, throughLastUrgent - writes);
  }
}
