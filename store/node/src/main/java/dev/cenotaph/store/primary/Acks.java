package dev.cenotaph.store.primary;

import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Logs finished jobs. An ack only removes, so it needs no gate, and has a budget of its own. */
final class Acks {
  private static final int MAX_UNAPPLIED = 500_000;

  private final Semaphore room = new Semaphore(MAX_UNAPPLIED);

  /** Completes with the ids that name no job of this log, once the others are durable. */
  CompletableFuture<List<Long>> log(List<Long> jobIds, WriteLog log) {
    JobIds ids = new JobIds(log.lineage());
    long end = log.durableOffset();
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
    if (!room.tryAcquire(known.size())) {
      return CompletableFuture.failedFuture(
          new GateClosedException(
              GateClosedException.Kind.OVERLOADED, "The node has too many acks waiting"));
    }
    var batch = new Batch(known, room, new CompletableFuture<>());
    log.append(batch);
    return batch.durable().thenApply(durable -> unknown);
  }

  private record Batch(List<Long> offsets, Semaphore room, CompletableFuture<Void> durable)
      implements Append {
    @Override
    public int size() {
      return offsets.size();
    }

    @Override
    public long fencePosition() {
      return 0;
    }

    @Override
    public Change record(int index, long offset) {
      return new Change.Ack(offset, offsets.get(index));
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
