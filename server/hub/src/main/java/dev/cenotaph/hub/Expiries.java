package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.ReadableStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The erasures whose kept rows are due, or soon will be, for one incarnation. The patrol counts
 * every erasure, so those that are further off need no place here. Thread-safe.
 */
final class Expiries {
  private static final long SOON_MS = Duration.ofHours(1).toMillis();
  private static final long FIRST_PAUSE_MS = 1000;
  private static final long LONGEST_PAUSE_MS = Duration.ofMinutes(5).toMillis();
  private static final int MOST = 100_000;

  /** No clock of a service's is this far behind. */
  private static final long STUCK_AFTER_MS = Duration.ofHours(1).toMillis();

  private static final class Expiry {
    long dueMs;
    long pauseMs = FIRST_PAUSE_MS;
    long notBeforeMs;
    boolean wasOrdered;
  }

  private final LongSupplier epochMillis;
  private final Map<Long, Expiry> byPosition = new TreeMap<>();

  Expiries(LongSupplier epochMillis) {
    this.epochMillis = epochMillis;
  }

  synchronized void counted(long position, List<ReadableStore.Kept> kept) {
    long dueMs =
        kept.stream()
            .mapToLong(ReadableStore.Kept::firstDueMs)
            .filter(ms -> ms > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    Expiry known = byPosition.get(position);
    if (dueMs > epochMillis.getAsLong() + SOON_MS) {
      byPosition.remove(position);
    } else if (known == null ? byPosition.size() < MOST : known.dueMs != dueMs) {
      Expiry next = new Expiry();
      next.dueMs = dueMs;
      byPosition.put(position, next);
    }
  }

  /** Those that want a sweep now. */
  synchronized Positions due(int limit) {
    long nowMs = epochMillis.getAsLong();
    return Positions.of(
        byPosition.entrySet().stream()
            .filter(one -> Math.max(one.getValue().dueMs, one.getValue().notBeforeMs) <= nowMs)
            .limit(limit)
            .mapToLong(Map.Entry::getKey)
            .toArray());
  }

  synchronized boolean isRipe(long position) {
    Expiry known = byPosition.get(position);
    return known != null && known.dueMs <= epochMillis.getAsLong();
  }

  /** A sweep has ordered the rows' deletion, or has been told to spare them. */
  synchronized void tried(long position, boolean ordered) {
    Expiry known = byPosition.get(position);
    if (known != null) {
      known.wasOrdered = ordered;
      known.notBeforeMs = epochMillis.getAsLong() + known.pauseMs;
      known.pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * known.pauseMs);
    }
  }

  /** Whether the service has been told to delete rows that are long due, and still has them. */
  synchronized boolean isStuck(long position) {
    Expiry known = byPosition.get(position);
    return known != null
        && known.wasOrdered
        && known.dueMs < epochMillis.getAsLong() - STUCK_AFTER_MS;
  }
}
