package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_BEGIN;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED;

import dev.cenotaph.participant.Throttle;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.CompactionReason;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableFileCreationBriefInfo;

/**
 * Rewrites a whole table at a throttle's pace. RocksDB's rate limiter would slow flushes and
 * ordinary compactions too, so this rests the one compaction's thread before each file instead.
 */
final class Compactor extends AbstractEventListener {
  private record Job(CompactRangeOptions options, Throttle throttle) {}

  private volatile @Nullable Job job;
  private volatile int jobId = -1;

  Compactor() {
    super(ON_COMPACTION_BEGIN, ON_TABLE_FILE_CREATION_STARTED);
  }

  /** One thread at a time may call. */
  void rewrite(RocksDB db, ColumnFamilyHandle table, Throttle throttle) throws RocksDBException {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options.setExclusiveManualCompaction(false).setMaxSubcompactions(1);
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      // A compaction sees a later cancellation only if the flag was set, either way, at its start.
      options.setCanceled(false);
      job = new Job(options, throttle);
      try {
        db.compactRange(table, null, null, options);
      } catch (RocksDBException e) {
        if (options.canceled()) {
          throw new CancellationException("The purge was stopped");
        }
        throw e;
      } finally {
        job = null;
      }
    }
  }

  @Override
  public void onCompactionBegin(RocksDB db, CompactionJobInfo info) {
    if (job != null && info.compactionReason() == CompactionReason.kManualCompaction) {
      jobId = info.jobId();
    }
  }

  @Override
  public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
    Job current = job;
    if (current != null && file.getJobId() == jobId) {
      try {
        current.throttle().rest();
      } catch (CancellationException e) {
        current.options().setCanceled(true);
      }
    }
  }
}
