package dev.cenotaph.engines.kv;

import java.util.function.LongSupplier;

/**
 * How fast a table's merges may write. Unpaced, a merge takes the whole disk for seconds, and every
 * copy of a shard does so at the same moment. The rate rises with the number of sorted runs, so it
 * settles where merging just keeps up, whatever the load. Thread-safe.
 */
final class MergePace {
  /** Merging starts at this many runs, and takes this many at a time. */
  static final int MERGED_RUNS = 10;

  private static final double FIRST_BYTES_PER_S = 6 << 20;
  private static final double RUNS_TO_DOUBLE = 5;

  private final LongSupplier nanos;
  private long settledNanos;
  private double unpaidBytes;

  MergePace(LongSupplier nanos) {
    this.nanos = nanos;
    settledNanos = nanos.getAsLong();
  }

  synchronized void wrote(long bytes) {
    unpaidBytes += bytes;
  }

  /** Whether merges have written more than a table with this many runs allows so far. */
  synchronized boolean isAhead(int runs) {
    double bytesPerNano =
        FIRST_BYTES_PER_S / 1e9 * Math.pow(2, Math.max(0, runs - MERGED_RUNS) / RUNS_TO_DOUBLE);
    long now = nanos.getAsLong();
    unpaidBytes = Math.max(0, unpaidBytes - (now - settledNanos) * bytesPerNano);
    settledNanos = now;
    return unpaidBytes > 0;
  }
}
