package dev.cenotaph.store.writable;

import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.FrameBuilder;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Logs finished jobs and dead letters. Neither adds a row, so no fence judges them, and they have a
 * budget of their own.
 */
final class Acks {
  private static final int MAX_UNAPPLIED = 500_000;

  private final Semaphore room = new Semaphore(MAX_UNAPPLIED);

  /** Completes with the ids that name no job of this log, once the others are durable. */
  CompletableFuture<List<Long>> log(List<Long> jobIds, WriteLog log, GroupCommit writer) {
    JobIds ids = new JobIds(log.lineage());
    long end = log.committedOffset();
    List<Long> known = new ArrayList<>(jobIds.size());
    List<Long> unknown = new ArrayList<>();
    for (long id : jobIds) {
      long offset = ids.offsetOf(id, end);
      if (offset == 0) {
        unknown.add(id);
      } else {
        known.add(offset);
      }
    }
    if (known.isEmpty()) {
      return CompletableFuture.completedFuture(unknown);
    }
    return append(known, Change.Ack::new, writer).thenApply(durable -> unknown);
  }

  /** Completes once it is committed that the jobs at these offsets are dead letters. */
  CompletableFuture<Void> deadLetter(List<Long> offsets, GroupCommit log) {
    return append(offsets, Change.DeadLetter::new, log);
  }

  /** Logs a record that means nothing, so that an idle log moves on. */
  void blank(GroupCommit log) {
    var unused = append(List.of(0L), (offset, none) -> new Change.Blank(offset, null), log);
  }

  private CompletableFuture<Void> append(List<Long> offsets, Fate fate, GroupCommit log) {
    if (!room.tryAcquire(offsets.size())) {
      return CompletableFuture.failedFuture(
          new GateClosedException(
              GateClosedException.Kind.OVERLOADED, "The node has too many acks waiting"));
    }
    var batch = new Batch(offsets, fate, room, new CompletableFuture<>());
    log.append(batch);
    return batch.durable();
  }

  private interface Fate {
    Change of(long offset, long job);
  }

  private record Batch(
      List<Long> offsets, Fate fate, Semaphore room, CompletableFuture<Void> durable)
      implements Append {
    @Override
    public int size() {
      return offsets.size();
    }

    @Override
    public long fencePosition() {
      return UNJUDGED;
    }

    @Override
    public void encode(int index, FrameBuilder frame) throws IOException {
      frame.add(fate.of(frame.nextOffset(), offsets.get(index)));
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      durable.complete(null);
      applied.thenRun(() -> room.release(size()));
    }

    @Override
    public void abandoned(boolean logged) {
      durable.completeExceptionally(new NotPrimaryException());
      room.release(size());
    }
  }
}
