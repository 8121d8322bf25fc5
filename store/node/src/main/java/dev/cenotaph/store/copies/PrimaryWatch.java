package dev.cenotaph.store.copies;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Whether a follower still hears its primary. It only ever starts a takeover. Thread-safe. */
final class PrimaryWatch {
  /** Networks stall for up to half a second with nothing wrong. */
  static final Duration SILENCE = Duration.ofMillis(750);

  private static final int MOST_DOUBLINGS = 2;

  private final LongSupplier clock;
  private @Nullable String primary;
  private long silenceNanos = SILENCE.toNanos();
  private boolean awaitsClaimant;
  private long heardNanos;
  private long patientUntilNanos;

  PrimaryWatch(LongSupplier clock) {
    this.clock = clock;
    patientUntilNanos = clock.getAsLong();
  }

  synchronized void heard(String node) {
    primary = node;
    heardNanos = clock.getAsLong();
  }

  /** Gives some other copy this long to make itself heard. */
  synchronized void awaitAnother(Duration patience) {
    primary = null;
    awaitsClaimant = false;
    patientUntilNanos = clock.getAsLong() + patience.toNanos();
  }

  /** Says that an epoch has been claimed, by a copy that has yet to be heard. */
  synchronized void awaitClaimant() {
    awaitAnother(Duration.ofNanos(silenceNanos));
    awaitsClaimant = true;
  }

  /**
   * Says how many claims in a row have brought no primary. Each doubles the patience, or copies
   * that are short of CPU would interrupt each other without end.
   */
  synchronized void claimsFailed(long claims) {
    silenceNanos = SILENCE.toNanos() << Longs.constrainToRange(claims, 0, MOST_DOUBLINGS);
  }

  /** Says that a node has closed its connection, or says that it does not lead. */
  synchronized void gone(String node) {
    if (node.equals(primary)) {
      awaitAnother(Duration.ZERO);
    }
  }

  /** Does not count a time in which this copy itself stood still. */
  synchronized void excuse(long nanos) {
    heardNanos += nanos;
    patientUntilNanos += awaitsClaimant ? nanos : 0;
  }

  synchronized @Nullable String primary() {
    return clock.getAsLong() - heardNanos < silenceNanos ? primary : null;
  }

  /** How long until the primary counts as silent, if it is not heard again. */
  synchronized Duration untilSilent() {
    return Duration.ofNanos(silenceNanos - (clock.getAsLong() - heardNanos));
  }

  /** Whether the primary was heard so lately that its silence cannot be due soon. */
  synchronized boolean isFresh() {
    return primary != null && clock.getAsLong() - heardNanos < SILENCE.toNanos() / 2;
  }

  /** Whether the shard has seemed leaderless for at least this long. */
  synchronized boolean leaderlessFor(Duration time) {
    long since = primary == null ? patientUntilNanos : heardNanos + silenceNanos;
    return clock.getAsLong() - since >= time.toNanos();
  }
}
