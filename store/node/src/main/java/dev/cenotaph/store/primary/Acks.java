package dev.cenotaph.store.primary;

import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.WriteLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Logs finished jobs. An ack only removes, so it needs no gate, and has a budget of its own. */
final class Acks {
  private static final int MAX_UNAPPLIED = 500_000;

  private final Semaphore room = new Semaphore(MAX_UNAPPLIED);

  CompletableFuture<Void> log(List<Long> jobIds, WriteLog log) {
    // An ack of a job that is yet to come would mean one thing now and another on replay.
    long end = log.durableOffset();
    List<Long> known = jobIds.stream().filter(id -> id > 0 && id <= end).toList();
    if (known.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!room.tryAcquire(known.size())) {
      return CompletableFuture.failedFuture(
          new GateClosedException(
              GateClosedException.Kind.OVERLOADED, "The node has too many acks waiting"));
    }
    var batch = new Batch(known, room, new CompletableFuture<>());
    log.append(batch);
    return batch.durable();
  }

  private record Batch(List<Long> jobIds, Semaphore room, CompletableFuture<Void> durable)
      implements Append {
    @Override
    public int size() {
      return jobIds.size();
    }

    @Override
    public long fencePosition() {
      return 0;
    }

    @Override
    public Change record(int index, long offset) {
      return new Change.Ack(offset, jobIds.get(index));
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      durable.complete(null);
      applied.thenRun(() -> room.release(size()));
    }
  }
}
