package dev.cenotaph.store.copies;

import dev.cenotaph.store.replication.NotPrimaryException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads until a follower has answered something that left after they arrived. A takeover must
 * seal this copy or that follower first, so no other primary had then confirmed a write.
 *
 * <p>While frames are frequent and soon answered, reads go by the answer to the next one, which
 * costs no message. Otherwise they get a round of heartbeats, which waits for no disk, and of which
 * one is under way at a time. Guarded by the {@link Leader}'s lock.
 */
final class ReadRounds {
  /** This exceeds the clients' beat, so one frame for each beat counts as frequent. */
  private static final long FREQUENT_NANOS = Duration.ofMillis(10).toNanos();

  private static final int SMOOTHING = 8;

  private record BehindFrame(long last, CompletableFuture<Void> reads) {}

  private final Queue<BehindFrame> behindFrames = new ArrayDeque<>();
  private final FirstFollower answers;
  private long frameAtNanos;
  private long frameGapNanos = 2 * FREQUENT_NANOS;
  private long sent;
  private @Nullable CompletableFuture<Void> underWay;
  private @Nullable CompletableFuture<Void> next;

  ReadRounds(FirstFollower answers) {
    this.answers = answers;
  }

  long sent() {
    return sent;
  }

  /** Numbers a round that no earlier heartbeat had. The caller must then send it. */
  long renumber() {
    return ++sent;
  }

  CompletableFuture<Void> join() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    return next;
  }

  /** Says that a frame with this last offset is about to be sent. */
  void sending(long last, long nowNanos) {
    long gapNanos = Math.min(nowNanos - frameAtNanos, 4 * FREQUENT_NANOS);
    frameGapNanos += (gapNanos - frameGapNanos) / SMOOTHING;
    frameAtNanos = nowNanos;
    if (next != null && !answers.takesOver(FREQUENT_NANOS, nowNanos)) {
      behindFrames.add(new BehindFrame(last, next));
      next = null;
    }
  }

  void replicated(long offset) {
    while (!behindFrames.isEmpty() && behindFrames.element().last() <= offset) {
      behindFrames.remove().reads().complete(null);
    }
  }

  /**
   * Begins the next round if reads wait and no frame is expected. The caller must then send it, and
   * must call again from time to time.
   */
  boolean begin(long nowNanos) {
    boolean frameExpected =
        frameGapNanos < FREQUENT_NANOS
            && nowNanos - frameAtNanos < 2 * FREQUENT_NANOS
            && !answers.takesOver(FREQUENT_NANOS, nowNanos);
    if (underWay != null || next == null || frameExpected) {
      return false;
    }
    underWay = next;
    next = null;
    sent++;
    return true;
  }

  void echoed(long round) {
    CompletableFuture<Void> passed = underWay;
    if (passed != null && round >= sent) {
      underWay = null;
      passed.complete(null);
    }
  }

  void fail() {
    var deposed = new NotPrimaryException();
    join().completeExceptionally(deposed);
    if (underWay != null) {
      underWay.completeExceptionally(deposed);
    }
    behindFrames.forEach(each -> each.reads().completeExceptionally(deposed));
    behindFrames.clear();
  }
}
