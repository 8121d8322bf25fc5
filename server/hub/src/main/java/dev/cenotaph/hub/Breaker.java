package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Spares a failing store one kind of call. The saga repeats a failed call in halves, to find a bad
 * subject. If every call fails, that is two calls for each waiting erasure, and if every call
 * hangs, no erasure shows an error for hours. So such calls fail here instead, with the last error.
 * Thread-safe.
 */
final class Breaker {
  /** Enough to single out one subject of a batch. */
  private static final int FAILURES_IN_A_ROW = 24;

  private static final long PACE_NANOS = Duration.ofMillis(200).toNanos();

  /** Long enough for the rest of a pass to fail. */
  private static final long AFTER_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MOST_SUSPECTS = 1024;

  /** The patrol never sends a subject alone, so a suspicion must also end by itself. */
  private static final long SUSPECT_NANOS = Duration.ofMinutes(1).toNanos();

  interface Call<T> {
    T call() throws StoreFailure;
  }

  private final LongSupplier nanos;

  /**
   * Subjects of calls that timed out. One may be the cause, so each is sent alone until it passes.
   */
  private final Map<String, Long> suspectedAt = new HashMap<>();

  private @Nullable StoreFailure last;
  private int failures;
  private long closedUntil;

  Breaker(LongSupplier nanos) {
    this.nanos = nanos;
    closedUntil = nanos.getAsLong();
  }

  <T> T call(List<String> subjects, Call<T> call) throws StoreFailure {
    admit(subjects);
    try {
      T result = call.call();
      succeeded(subjects);
      return result;
    } catch (StoreFailure e) {
      failed(subjects, e);
      throw e;
    }
  }

  private synchronized void admit(List<String> subjects) throws StoreFailure {
    long now = nanos.getAsLong();
    suspectedAt.values().removeIf(at -> now - at >= SUSPECT_NANOS);
    boolean mixed = subjects.size() > 1 && subjects.stream().anyMatch(suspectedAt::containsKey);
    if (last != null && (mixed || now - closedUntil < 0)) {
      throw last;
    }
  }

  private synchronized void succeeded(List<String> subjects) {
    failures = 0;
    subjects.forEach(suspectedAt::remove);
  }

  private synchronized void failed(List<String> subjects, StoreFailure failure) {
    last = failure;
    if (failure.timedOut()) {
      closedUntil = nanos.getAsLong() + AFTER_TIMEOUT_NANOS;
      subjects.stream()
          .limit(MOST_SUSPECTS - suspectedAt.size())
          .forEach(subject -> suspectedAt.put(subject, nanos.getAsLong()));
    } else if (++failures >= FAILURES_IN_A_ROW) {
      closedUntil = nanos.getAsLong() + PACE_NANOS;
    }
  }
}
