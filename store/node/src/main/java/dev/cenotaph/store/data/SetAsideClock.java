package dev.cenotaph.store.data;

import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time by which rows that exist nowhere else expire. One wrong clock must not delete them, so
 * both the node's and the authority's must have passed their expiry. Thread-safe.
 */
final class SetAsideClock {
  private record Reading(long epochMs, long nanos) {
    long nowMs() {
      return epochMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
  }

  private final InstantSource own;
  private volatile @Nullable Reading authority;

  SetAsideClock(InstantSource own) {
    this.own = own;
  }

  void heard(long authorityMs) {
    authority = new Reading(authorityMs, System.nanoTime());
  }

  boolean hasPassed(long epochMs) {
    Reading other = authority;
    return other != null && epochMs <= Math.min(own.millis(), other.nowMs());
  }

  boolean isAheadOfBoth(long epochMs) {
    return authority != null && epochMs > latestMs();
  }

  /** The later of the two, from which a retention is to be counted. */
  long latestMs() {
    Reading other = authority;
    return other == null ? own.millis() : Math.max(own.millis(), other.nowMs());
  }
}
