package dev.cenotaph.store.replication;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.store.log.ChangeSink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies committed records on the engine loop, in groups, because most of a small batch's cost is
 * cold caches. Records gather for 25 ms after each batch, unless there are many or someone {@link
 * #caughtUp waits}. Sweeps take their turn between batches. The gate's budget bounds the queue,
 * because a write holds its share until it is applied. One thread submits at a time.
 */
public final class Applier implements ChangeSink {
  private static final int BATCH_RECORDS = 4096;
  private static final Duration GATHERING = Duration.ofMillis(25);

  private record Pending(List<Change> changes, long through, CompletableFuture<Void> applied) {}

  /** An engine, as the log sees it. */
  public interface Target {
    void apply(List<Change> changes) throws IOException;
  }

  private final Target engine;
  private final Loop loop;
  private final Runnable afterBatch;
  private final Queue<Pending> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicBoolean gathering = new AtomicBoolean();
  private final AtomicInteger waitingRecords = new AtomicInteger();
  private volatile CompletableFuture<Void> newest = CompletableFuture.completedFuture(null);
  private volatile long offset;
  private volatile long movedAtNanos;

  public Applier(Target engine, Loop loop, long offset, Runnable afterBatch) {
    this.engine = engine;
    this.loop = loop;
    this.offset = offset;
    this.afterBatch = afterBatch;
  }

  @Override
  public CompletableFuture<Void> apply(List<Change> changes, long through) {
    var pending = new Pending(changes, through, new CompletableFuture<>());
    if (newest.isDone()) {
      movedAtNanos = loop.nanos();
    }
    queue.add(pending);
    newest = pending.applied();
    // A call with no records asks when the earlier ones are applied, as a takeover does.
    if (waitingRecords.addAndGet(changes.size()) >= BATCH_RECORDS
        || changes.isEmpty()
        || !gathering.get()) {
      schedule();
    }
    return pending.applied();
  }

  /** Has all that has been submitted so far applied at once, and completes when it is. */
  public CompletableFuture<Void> caughtUp() {
    CompletableFuture<Void> all = newest;
    schedule();
    return all;
  }

  /** The engine holds every live record up to here. */
  public long offset() {
    return offset;
  }

  /** For how long records have waited without the engine's taking any. */
  public Duration standstill() {
    return newest.isDone() ? Duration.ZERO : Duration.ofNanos(loop.nanos() - movedAtNanos);
  }

  private void schedule() {
    if (!queue.isEmpty() && scheduled.compareAndSet(false, true)) {
      loop.execute(this::applyBatch);
    }
  }

  private void endGathering() {
    gathering.set(false);
    schedule();
  }

  private void applyBatch() {
    if (!gathering.getAndSet(true)) {
      loop.schedule(GATHERING, this::endGathering);
    }
    scheduled.set(false);
    List<Pending> batch = new ArrayList<>();
    List<List<Change>> parts = new ArrayList<>();
    int records = 0;
    while (records < BATCH_RECORDS && !queue.isEmpty()) {
      Pending next = queue.remove();
      batch.add(next);
      parts.add(next.changes());
      records += next.changes().size();
    }
    waitingRecords.addAndGet(-records);
    boolean more = records >= BATCH_RECORDS;
    if (records > 0) {
      // A failure ends the process: the writes are acknowledged, and a restart replays them.
      Io.run(() -> engine.apply(Changes.joined(parts)));
    }
    movedAtNanos = loop.nanos();
    for (Pending pending : batch) {
      offset = pending.through();
      pending.applied().complete(null);
    }
    afterBatch.run();
    if (more) {
      schedule();
    }
  }
}
