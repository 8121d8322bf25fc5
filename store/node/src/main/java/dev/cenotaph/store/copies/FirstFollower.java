package dev.cenotaph.store.copies;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the follower that is sent each frame at once. A write needs only one, so the others can
 * take several frames with one message and one sync. The first follower is whichever last gave an
 * answer that the primary was waiting for, so one that slows down or dies is soon replaced. It
 * decides only when frames leave, and never who counts. Guarded by the {@link Leader}'s lock.
 */
final class FirstFollower {
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(2).toNanos();
  private static final long FAVOUR_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SMOOTHING = 16;

  private @Nullable String node;
  private long usualNanos;
  private @Nullable String favoured;
  private long favouredAtNanos;

  // One frame at a time is timed, from its sending to its first answer.
  private boolean timing;
  private long timedOffset;
  private long timedSinceNanos;

  void sending(long last, long nowNanos) {
    if (!timing) {
      timing = true;
      timedOffset = last;
      timedSinceNanos = nowNanos;
    }
  }

  /** Says that this follower's answer has let the log be committed up to an offset. */
  void answered(String by, long offset, long nowNanos) {
    node = favoured != null && nowNanos - favouredAtNanos < FAVOUR_NANOS ? favoured : by;
    if (timing && offset >= timedOffset) {
      timing = false;
      usualNanos += (nowNanos - timedSinceNanos - usualNanos) / SMOOTHING;
    }
  }

  /** Whether frames have lately taken over so long to be answered, or one is doing so now. */
  boolean takesOver(long nanos, long nowNanos) {
    return usualNanos > nanos || (timing && nowNanos - timedSinceNanos > nanos);
  }

  /** Keeps a follower first for a second, whoever answers. */
  void favour(String follower, long nowNanos) {
    favoured = follower;
    favouredAtNanos = nowNanos;
    node = follower;
  }

  /** How long the first follower has to answer a frame, before the others are sent it too. */
  long patienceNanos() {
    return Math.max(LEAST_PATIENCE_NANOS, 2 * usualNanos);
  }

  /** Whether a follower's frames may gather, because another is first and is not late. */
  boolean coversFor(String follower, long nowNanos) {
    boolean late = timing && nowNanos - timedSinceNanos > patienceNanos();
    return node != null && !node.equals(follower) && !late;
  }
}
