package dev.cenotaph.store.writable;

import com.google.common.collect.Maps;
import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.FrameBuilder;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.split.Ownership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Logs finished jobs and dead letters. Neither adds a row, so no fence judges them, and they have a
 * budget of their own.
 */
public final class Acks {
  private static final int MAX_UNAPPLIED = 500_000;

  private final Semaphore room = new Semaphore(MAX_UNAPPLIED);

  private final Ownership ownership;
  private final Function<List<Long>, CompletableFuture<Map<Long, String>>> subjectsOfJobs;

  Acks(
      Ownership ownership,
      Function<List<Long>, CompletableFuture<Map<Long, String>>> subjectsOfJobs) {
    this.ownership = ownership;
    this.subjectsOfJobs = subjectsOfJobs;
  }

  /** Completes with the ids that name no job of this shard, once the others are durable. */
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
    return appendOwn(known, Change.Ack::new, writer)
        .thenApply(
            others -> {
              others.forEach(offset -> unknown.add(ids.idOf(offset)));
              return unknown;
            });
  }

  /** Completes once it is committed that the jobs at these offsets are dead letters. */
  CompletableFuture<Void> deadLetter(List<Long> offsets, GroupCommit log) {
    return appendOwn(offsets, Change.DeadLetter::new, log).thenRun(() -> {});
  }

  /** Logs a record that means nothing, and gives its offset once it is committed. */
  public static CompletableFuture<Long> blank(GroupCommit log) {
    var at = new AtomicLong();
    Fate nothing = (offset, none) -> new Change.Blank(at.updateAndGet(unset -> offset), null);
    var batch = new Batch(List.of(0L), nothing, new Semaphore(0), new CompletableFuture<>());
    log.append(batch);
    return batch.durable().thenApply(committed -> at.get());
  }

  /**
   * Leaves out the jobs that a split has given to the other half, and completes with their offsets.
   * Its copies are made from this log at different times, and would otherwise differ.
   */
  private CompletableFuture<List<Long>> appendOwn(List<Long> offsets, Fate fate, GroupCommit log) {
    return ownership.appending(
        portion ->
            offsets.stream().anyMatch(portion::inherited)
                ? subjectsOfJobs
                    .apply(offsets)
                    .thenCompose(subjects -> appendOwn(offsets, subjects, fate, log))
                : append(offsets, fate, log).thenApply(durable -> List.<Long>of()));
  }

  private CompletableFuture<List<Long>> appendOwn(
      List<Long> offsets, Map<Long, String> subjects, Fate fate, GroupCommit log) {
    return ownership.appending(
        portion -> {
          Set<Long> others =
              Set.copyOf(Maps.filterValues(subjects, subject -> !portion.owns(subject)).keySet());
          return append(offsets.stream().filter(job -> !others.contains(job)).toList(), fate, log)
              .thenApply(durable -> offsets.stream().filter(others::contains).toList());
        });
  }

  private CompletableFuture<Void> append(List<Long> offsets, Fate fate, GroupCommit log) {
    if (offsets.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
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
