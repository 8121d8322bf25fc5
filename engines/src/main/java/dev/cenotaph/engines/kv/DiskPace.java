package dev.cenotaph.engines.kv;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * How fast a table's merges and flushes may go. Unpaced, they take the whole disk, and the write
 * logs' syncs wait behind them. Each rate rises with the work that waits, so it settles where it
 * just keeps up, whatever the load. Thread-safe.
 */
final class DiskPace {
  /** Merging starts at this many runs, and takes this many at a time. */
  static final int MERGED_RUNS = 10;

  private static final double FIRST_BYTES_PER_S = 6 << 20;
  private static final double RUNS_TO_DOUBLE = 5;

  /** No higher, because a refill that is not used up outlasts a fall in the rate. */
  private static final long FULL_BYTES_PER_S = 1 << 30;

  private static final Duration REFILL = Duration.ofMillis(20);

  /** A flush has a third of the time in which its memtable filled. */
  private static final double FLUSH_BYTES_PER_FILL = 3.0 * Tuning.STAGED_MEMTABLE_BYTES;

  private static final double LEAST_FLUSH_BYTES_PER_S = 48 << 20;

  /** RocksDB serves flushes from it before merges, and counts both a merge's reads and writes. */
  final RateLimiter limiter =
      new RateLimiter(
          FULL_BYTES_PER_S,
          REFILL.toNanos() / 1000,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.ALL_IO);

  private @Nullable Table table;
  private boolean lifted;
  private int flushes;
  private long flushBytesPerS;
  private long flushBeganNanos = System.nanoTime();

  static long mergeBytesPerSecond(int runs) {
    double doublings = Math.max(0, runs - MERGED_RUNS) / RUNS_TO_DOUBLE;
    return (long) Math.min(FIRST_BYTES_PER_S * Math.pow(2, doublings), FULL_BYTES_PER_S);
  }

  static long flushBytesPerSecond(Duration sinceLastFlush) {
    double rate = FLUSH_BYTES_PER_FILL / (sinceLastFlush.toNanos() / 1e9);
    return (long) Math.min(Math.max(rate, LEAST_FLUSH_BYTES_PER_S), FULL_BYTES_PER_S);
  }

  synchronized void flushBegan() {
    long now = System.nanoTime();
    flushBytesPerS = flushBytesPerSecond(Duration.ofNanos(now - flushBeganNanos));
    flushBeganNanos = now;
    flushes++;
    update();
  }

  synchronized void flushEnded() {
    flushes--;
    update();
  }

  /** Paces a database by this table of it. Null must come before the table is closed. */
  synchronized void follow(@Nullable Table paced) {
    table = paced;
    update();
  }

  synchronized boolean follows(Table other) {
    return table != null && table.handle.equals(other.handle);
  }

  /** Lets compactions run at full speed, or paces them again. */
  synchronized void lift(boolean lift) {
    lifted = lift;
    update();
  }

  /** For whenever the number of runs may have changed. */
  synchronized void update() {
    long merging = table == null || lifted ? FULL_BYTES_PER_S : mergeBytesPerSecond(table.runs());
    limiter.setBytesPerSecond(2 * merging + (flushes > 0 ? flushBytesPerS : 0));
  }
}
