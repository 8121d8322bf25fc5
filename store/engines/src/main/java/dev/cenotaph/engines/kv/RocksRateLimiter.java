package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_FLUSH_COMPLETED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;

/**
 * Sets how fast RocksDB may merge and flush a table, since its I/O cannot go through a {@link
 * dev.cenotaph.core.DiskBudget}. Unpaced, they take the whole disk, and the write logs' syncs wait
 * behind them. Each rate rises with the work that waits, so it settles where it just keeps up,
 * whatever the load. Thread-safe.
 */
final class RocksRateLimiter extends AbstractEventListener {
  /** Merging starts at this many runs, and takes this many at a time. */
  static final int MERGED_RUNS = 10;

  private static final double FIRST_BYTES_PER_S = 6 << 20;
  private static final double RUNS_TO_DOUBLE = 5;

  /**
   * The highest rate. It is no higher because the limiter keeps an unused refill even after the
   * rate is lowered.
   */
  private static final long FULL_BYTES_PER_S = 1 << 30;

  private static final Duration REFILL = Duration.ofMillis(20);

  /** A flush goes this many times as fast as its rows arrived. */
  private static final double FLUSH_SPEED = 2;

  private static final double LEAST_FLUSH_BYTES_PER_S = 48 << 20;

  /** RocksDB serves flushes from it before merges, and counts both a merge's reads and writes. */
  final RateLimiter limiter =
      new RateLimiter(
          FULL_BYTES_PER_S,
          REFILL.toNanos() / 1000,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.ALL_IO);

  private @Nullable Table table;
  private long mergeBytesPerS = FULL_BYTES_PER_S;
  private long rewriteBytesPerS;
  private int flushes;
  private long flushBytesPerS;
  private long flushBeganNanos = System.nanoTime();

  RocksRateLimiter() {
    super(
        ON_TABLE_FILE_CREATION_STARTED,
        ON_TABLE_FILE_CREATED,
        ON_FLUSH_COMPLETED,
        ON_COMPACTION_COMPLETED);
  }

  static long mergeBytesPerSecond(int runs) {
    double doublings = Math.max(0, runs - MERGED_RUNS) / RUNS_TO_DOUBLE;
    return (long) Math.min(FIRST_BYTES_PER_S * Math.pow(2, doublings), FULL_BYTES_PER_S);
  }

  static long flushBytesPerSecond(long bytes, Duration sinceLastFlush) {
    double rate = FLUSH_SPEED * bytes / (sinceLastFlush.toNanos() / 1e9);
    return (long) Math.min(Math.max(rate, LEAST_FLUSH_BYTES_PER_S), FULL_BYTES_PER_S);
  }

  /** Sets the table whose backlog decides the rate. Pass null before that table is closed. */
  synchronized void follow(@Nullable Table paced) {
    table = paced;
    countRuns();
  }

  synchronized boolean follows(Table other) {
    return table != null && table.handle.equals(other.handle);
  }

  /** Adds this rate to that of the merges, until it is called with 0. A flush draws on it. */
  synchronized void allowRewrite(long bytesPerS) {
    rewriteBytesPerS = bytesPerS;
    setRate();
  }

  @Override
  public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
    if (file.getReason() == TableFileCreationReason.FLUSH) {
      flushBegan();
    }
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    if (file.getReason() == TableFileCreationReason.FLUSH) {
      flushEnded();
    }
  }

  @Override
  public void onFlushCompleted(RocksDB db, FlushJobInfo info) {
    countRuns();
  }

  @Override
  public void onCompactionCompleted(RocksDB db, CompactionJobInfo info) {
    countRuns();
  }

  synchronized void flushBegan() {
    long now = System.nanoTime();
    long bytes = table == null ? 0 : table.unflushedBytes();
    flushBytesPerS = flushBytesPerSecond(bytes, Duration.ofNanos(now - flushBeganNanos));
    flushBeganNanos = now;
    flushes++;
    setRate();
  }

  synchronized void flushEnded() {
    flushes--;
    setRate();
  }

  private synchronized void countRuns() {
    mergeBytesPerS = table == null ? FULL_BYTES_PER_S : mergeBytesPerSecond(table.runs());
    setRate();
  }

  private void setRate() {
    long rewriting = Math.min(rewriteBytesPerS, FULL_BYTES_PER_S - mergeBytesPerS);
    long flushing = flushes > 0 ? flushBytesPerS : 0;
    limiter.setBytesPerSecond(2 * mergeBytesPerS + Math.max(2 * rewriting, flushing));
  }
}
