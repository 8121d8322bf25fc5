package dev.cenotaph.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one sender has sent and that have no outcome yet, by id. They outlast a stream,
 * and are sent again on the next in the same order. Not thread-safe.
 */
final class SentWrites {
  private final TreeMap<Long, Batch> byFirstId = new TreeMap<>();
  private long nextId = 1;
  private long newestBatchId;
  private long highestAnsweredId;
  private long weight;

  /** Writes from this id on have not been sent on the present stream. */
  private long resendFromId = 1;

  /** Writes with consecutive ids. */
  record Run(long firstId, List<PendingWrite> writes) {}

  /** Numbers the writes upwards from the id returned. */
  long add(PendingWrite[] writes, long nowNanos) {
    newestBatchId = nextId;
    nextId += writes.length;
    resendFromId = nextId;
    for (PendingWrite pending : writes) {
      weight += pending.weight();
    }
    byFirstId.put(newestBatchId, new Batch(writes, nowNanos));
    return newestBatchId;
  }

  boolean isEmpty() {
    return byFirstId.isEmpty();
  }

  /** What the writes take of the node's window. */
  long weight() {
    return weight;
  }

  /** No write with a lower id will be sent again. */
  long settledBelow() {
    return byFirstId.isEmpty() ? nextId : byFirstId.firstKey();
  }

  /** The write, if it has no outcome yet. */
  @Nullable PendingWrite get(long id) {
    Map.Entry<Long, Batch> entry = byFirstId.floorEntry(id);
    if (entry == null || id - entry.getKey() >= entry.getValue().writes.length) {
      return null;
    }
    return entry.getValue().writes[(int) (id - entry.getKey())];
  }

  /** The stream is over, and whatever it has not answered never will be. */
  void rewind() {
    forEach(Sendings::unanswered);
    byFirstId.headMap(resendFromId).values().forEach(Batch::holdThoseAheadOfDoubt);
    resendFromId = settledBelow();
  }

  /** Visits at least the writes that have been sent on the present stream. */
  void forEach(Consumer<PendingWrite> step) {
    for (Batch batch : byFirstId.headMap(resendFromId).values()) {
      for (PendingWrite pending : batch.writes) {
        if (pending != null) {
          step.accept(pending);
        }
      }
    }
  }

  /**
   * Takes the next writes to send again, if any are left. The last, and those that join it, may
   * overshoot the limits.
   */
  @Nullable Run nextResend(int maxWrites, int maxBytes) {
    if (resendFromId == nextId) {
      return null;
    }
    List<PendingWrite> writes = new ArrayList<>();
    int bytes = 0;
    while (resendFromId < nextId) {
      PendingWrite pending = get(resendFromId);
      if ((writes.size() >= maxWrites || bytes >= maxBytes)
          && (pending == null || !pending.joins)) {
        break;
      }
      if (pending != null) {
        writes.add(pending);
        bytes += pending.bytes;
        resendFromId++;
      } else if (writes.isEmpty()) {
        resendFromId = nextHeldAfter(resendFromId);
      } else {
        break;
      }
    }
    return writes.isEmpty() ? null : new Run(resendFromId - writes.size(), writes);
  }

  /** Passes over whole batches that have ended, of which there may be millions of ids. */
  private long nextHeldAfter(long id) {
    Map.Entry<Long, Batch> entry = byFirstId.floorEntry(id);
    boolean inside = entry != null && id + 1 - entry.getKey() < entry.getValue().writes.length;
    return inside ? id + 1 : Objects.requireNonNullElse(byFirstId.higherKey(id), nextId);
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

  /** Ends a run of writes, passing over any that have already ended. */
  void answer(long firstId, long count, Outcome outcome, List<PendingWrite> ended) {
    long end = firstId + count;
    int endedBefore = ended.size();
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
    for (int i = endedBefore; i < ended.size(); i++) {
      weight -= ended.get(i).weight();
    }
  }

  /** Moves the writes that {@code taken} accepts, with their ids, to a child that has sent none. */
  void splitOff(SentWrites child, Predicate<PendingWrite> taken) {
    byFirstId.forEach((firstId, batch) -> child.byFirstId.put(firstId, batch.splitOff(taken)));
    child.nextId = nextId;
    for (SentWrites half : List.of(this, child)) {
      half.byFirstId.values().removeIf(batch -> batch.unanswered == 0);
      half.resendFromId = half.settledBelow();
      half.weight = half.unanswered().mapToLong(PendingWrite::weight).sum();
    }
  }

  /** Whether any write may be stored, or may yet be. */
  boolean anyMaybeStored() {
    return unanswered().anyMatch(PendingWrite::maybeStored);
  }

  private Stream<PendingWrite> unanswered() {
    return byFirstId.values().stream()
        .flatMap(batch -> Arrays.stream(batch.writes))
        .filter(Objects::nonNull);
  }

  /** Gives up on every write that was first sent no later than the given time. */
  void expire(long sentByNanos, Function<PendingWrite, Outcome> how, List<PendingWrite> ended) {
    Iterator<Batch> oldestFirst = byFirstId.values().iterator();
    while (oldestFirst.hasNext()) {
      Batch batch = oldestFirst.next();
      if (batch.sentAtNanos - sentByNanos > 0) {
        return;
      }
      for (PendingWrite pending : batch.writes) {
        if (pending != null) {
          weight -= pending.weight();
          ended.add(pending.ending(how.apply(pending)));
        }
      }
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

    void holdThoseAheadOfDoubt() {
      boolean doubtBehind = false;
      for (int i = writes.length - 1; i >= 0; i--) {
        PendingWrite pending = writes[i];
        if (pending != null && doubtBehind) {
          pending.precedesDoubt();
        }
        doubtBehind = pending != null && pending.joins && (doubtBehind || pending.maybeStored());
      }
    }

    Batch splitOff(Predicate<PendingWrite> taken) {
      Batch half = new Batch(new PendingWrite[writes.length], sentAtNanos);
      half.unanswered = 0;
      for (int i = 0; i < writes.length; i++) {
        PendingWrite pending = writes[i];
        if (pending != null && taken.test(pending)) {
          half.writes[i] = pending;
          half.unanswered++;
          writes[i] = null;
          unanswered--;
        }
      }
      return half;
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
