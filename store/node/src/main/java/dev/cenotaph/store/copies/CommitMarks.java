package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.LogRegistry;
import dev.cenotaph.store.replication.PrimaryLog;
import dev.cenotaph.store.v1.Stance;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has the authority record how far a primary has committed. Copies whose disks were put back
 * together agree with each other, and only that record shows what they lack. Control loop only.
 */
final class CommitMarks {
  private final LogRegistry registry;
  private final LogMark atStart;
  private final long intervalNanos;
  private LogMark newest;
  private LogMark sent;
  private CompletableFuture<Void> committed = CompletableFuture.completedFuture(null);
  private long dueNanos;
  private boolean needed;

  CommitMarks(LogRegistry registry, LogMark atStart, Duration interval, long nowNanos) {
    this.registry = registry;
    this.atStart = atStart;
    intervalNanos = interval.toNanos();
    newest = atStart;
    sent = atStart;
    dueNanos = nowNanos;
  }

  /** The latest epoch in which an earlier process knew of a commit. */
  long epochAtStart() {
    return atStart.getEpoch();
  }

  /** Adds what earlier processes recorded. This one's own log speaks for the time since. */
  Stance.Builder addTo(Stance.Builder stance) {
    return stance.setLedEpoch(atStart.getEpoch()).setLedEnd(atStart.getOffset());
  }

  /** Says that the copy is not alone in the set. Its {@link PrimaryLog} then records no more. */
  void needed() {
    needed = true;
  }

  boolean areNeeded() {
    return needed;
  }

  /** To be called often while the copy serves as the primary, if they {@link #areNeeded}. */
  void note(WriteLog log, long nowNanos) {
    if (log.committedOffset() != newest.getOffset()) {
      newest =
          LogMark.newBuilder()
              .setEpochId(log.epochId())
              .setEpoch(log.epochNumber())
              .setOffset(log.committedOffset())
              .build();
    }
    if (nowNanos - dueNanos >= 0 && committed.isDone() && !newest.equals(sent)) {
      dueNanos = nowNanos + intervalNanos;
      committed = send();
    }
  }

  /** Completes once all that was noted is on record, or the authority proves slow. */
  CompletableFuture<Void> flush(Loop loop) {
    committed = committed.thenComposeAsync(earlier -> send(), loop);
    CompletableFuture<Void> done = committed.copy();
    loop.schedule(PrimaryLog.LAST_MARK_PATIENCE, () -> done.complete(null));
    return done;
  }

  private CompletableFuture<Void> send() {
    if (newest.equals(sent)) {
      return CompletableFuture.completedFuture(null);
    }
    sent = newest;
    return registry.recordLog(sent);
  }
}
