package dev.cenotaph.engines.kv;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * How fast a table's merges may go. Unpaced, a merge takes the whole disk for seconds, and every
 * copy of a shard does so at the same moment. The rate rises with the number of sorted runs, so it
 * settles where merging just keeps up, whatever the load. Thread-safe.
 */
final class MergePace {
  /** Merging starts at this many runs, and takes this many at a time. */
  static final int MERGED_RUNS = 10;

  private static final double FIRST_BYTES_PER_S = 6 << 20;
  private static final double RUNS_TO_DOUBLE = 5;

  /** No higher, because a refill that is not used up outlasts a fall in the rate. */
  private static final long FULL_BYTES_PER_S = 1 << 30;

  private static final Duration REFILL = Duration.ofMillis(20);

  /** It limits what compactions read. A limit on writing would slow flushes too. */
  final RateLimiter limiter =
      new RateLimiter(
          FULL_BYTES_PER_S,
          REFILL.toNanos() / 1000,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);

  private @Nullable Table table;
  private boolean lifted;

  static long bytesPerSecond(int runs) {
    double doublings = Math.max(0, runs - MERGED_RUNS) / RUNS_TO_DOUBLE;
    return (long) Math.min(FIRST_BYTES_PER_S * Math.pow(2, doublings), FULL_BYTES_PER_S);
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
    limiter.setBytesPerSecond(
        table == null || lifted ? FULL_BYTES_PER_S : bytesPerSecond(table.runs()));
  }
}
