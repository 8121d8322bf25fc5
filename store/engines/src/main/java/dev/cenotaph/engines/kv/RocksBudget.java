package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_FLUSH_COMPLETED;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.ThreadLoop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.Env;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Keeps one database within the {@link DiskBudget}. RocksDB does its own I/O, so all of a node's
 * databases share one limiter, and a timer settles that with the budget. Each database owes what
 * brings it nearer to stalling its writes. Thread-safe.
 */
final class RocksBudget extends AbstractEventListener {
  private static final Duration REFILL = Duration.ofMillis(20);
  private static final Duration BUSY_TICK = Duration.ofMillis(50);
  private static final Duration IDLE_TICK = Duration.ofMillis(250);

  /** The trash's largest share of all the files' bytes, its own included. */
  private static final double MAX_TRASH_SHARE = 0.75;

  /** Freeing slowly takes a thread, so a smaller database frees its files at once. */
  private static final long LEAST_SLOWLY_FREED_BYTES = 2 * BulkFiles.FREE_STEP_BYTES;

  /** It serves flushes before merges. */
  static final RateLimiter LIMITER =
      new RateLimiter(
          DiskBudget.node().settle(0),
          REFILL.toNanos() / 1000,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.WRITES_ONLY);

  private static final Set<RocksBudget> OPEN = ConcurrentHashMap.newKeySet();
  private static final ThreadLoop TIMER = new ThreadLoop("rocks-budget");

  static {
    TIMER.execute(() -> tick(0));
  }

  /** Frees old files as {@link BulkFiles} does, unless too many are waiting. */
  final SstFileManager trash = slowDeletion();

  private final DiskBudget.Debt debt;
  private List<Table> tables = List.of();
  private volatile double mergesOwed;
  private volatile double flushesOwed;

  RocksBudget() {
    super(ON_FLUSH_COMPLETED, ON_COMPACTION_COMPLETED);
    debt = DiskBudget.node().owe(this::owed);
    OPEN.add(this);
  }

  private static void tick(long settledBytes) {
    long bytes = LIMITER.getTotalBytesThrough();
    long bytesPerS = settle(DiskBudget.node(), LIMITER, bytes - settledBytes);
    boolean busy = bytes > settledBytes;
    OPEN.forEach(database -> database.adjust(bytesPerS, busy));
    TIMER.schedule(busy ? BUSY_TICK : IDLE_TICK, () -> tick(bytes));
  }

  /** Takes what a limiter has let through from the budget, and gives it the rate from now on. */
  static long settle(DiskBudget budget, RateLimiter limiter, long writtenBytes) {
    long bytesPerS = budget.settle(writtenBytes);
    limiter.setBytesPerSecond(bytesPerS);
    return bytesPerS;
  }

  /** Sets the tables whose backlog it owes. Pass none before they are closed. */
  synchronized void follow(List<Table> open) {
    tables = open;
    countBacklog();
  }

  double owed() {
    return Math.max(mergesOwed, flushesOwed);
  }

  @Override
  public void onFlushCompleted(RocksDB db, FlushJobInfo info) {
    countBacklog();
  }

  @Override
  public void onCompactionCompleted(RocksDB db, CompactionJobInfo info) {
    countBacklog();
  }

  private synchronized void adjust(long bytesPerS, boolean busy) {
    if (!tables.isEmpty()) {
      if (trash.getDeleteRateBytesPerSecond() > 0
          || trash.getTotalSize() >= LEAST_SLOWLY_FREED_BYTES) {
        trash.setDeleteRateBytesPerSecond(bytesPerS * DiskBudget.FREED_BYTES_PER_BYTE);
      }
      if (busy) {
        countMemtables();
      }
    }
  }

  /** The debt is whole well before RocksDB would slow writes, since reads slow down too. */
  private synchronized void countBacklog() {
    int runs = tables.stream().mapToInt(Table::runs).max().orElse(0);
    mergesOwed = (runs - Tuning.MERGED_RUNS) / (0.75 * Tuning.MOST_RUNS - Tuning.MERGED_RUNS);
    countMemtables();
  }

  /** One memtable is being flushed, and the debt is whole when only one is left to fill. */
  private void countMemtables() {
    flushesOwed =
        tables.stream()
            .mapToDouble(
                table -> (table.fullMemtables() - 1.0) / (Tuning.memtables(table.layout) - 2))
            .max()
            .orElse(0);
  }

  private static SstFileManager slowDeletion() {
    try {
      return new SstFileManager(
          Env.getDefault(), null, 0, MAX_TRASH_SHARE, BulkFiles.FREE_STEP_BYTES);
    } catch (RocksDBException e) {
      throw new IllegalStateException("Cannot set up RocksDB", e);
    }
  }

  @Override
  public void close() {
    OPEN.remove(this);
    debt.close();
    trash.close();
    super.close();
  }
}
