package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_BEGIN;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.participant.Throttle;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.CompactionReason;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces compactions by resting their threads before each file: a purge's rewrite by its throttle,
 * and the merges of a staged table by a {@link MergePace}. RocksDB's own rate limiter has one rate
 * for both.
 */
final class Compactor extends AbstractEventListener {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final int NOT_BEGUN = -1;
  private static final Duration NAP = Duration.ofMillis(250);

  private record Rewrite(CompactRangeOptions options, Throttle throttle) {}

  private final MergePace pace = new MergePace(System::nanoTime);
  private volatile @Nullable Table paced;
  private volatile @Nullable Rewrite rewrite;
  private volatile int rewriteId = NOT_BEGUN;

  Compactor() {
    super(ON_COMPACTION_BEGIN, ON_TABLE_FILE_CREATION_STARTED, ON_TABLE_FILE_CREATED);
  }

  /** The table must be the only one that is written. */
  void paceMerges(Table table) {
    paced = table;
  }

  /** Returns once no merge will touch the table again, so that it can be closed. */
  synchronized void stopPacing() {
    paced = null;
  }

  /** One thread at a time may call. */
  void rewrite(Table table, Throttle throttle) throws RocksDBException {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options.setExclusiveManualCompaction(false).setMaxSubcompactions(1);
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      // A compaction sees a later cancellation only if the flag was set, either way, at its start.
      options.setCanceled(false);
      try {
        rewriteId = NOT_BEGUN;
        rewrite = new Rewrite(options, throttle);
        // It can begin only while no merge runs, and paced merges may follow each other for ever.
        if (paced != null) {
          table.abortMerges();
        }
        table.compact(options);
      } catch (RocksDBException e) {
        if (options.canceled()) {
          throw new CancellationException("The purge was stopped");
        }
        throw e;
      } finally {
        rewrite = null;
        resumeMerges();
      }
    }
  }

  @Override
  public void onCompactionBegin(RocksDB db, CompactionJobInfo info) {
    if (rewrite != null && info.compactionReason() == CompactionReason.kManualCompaction) {
      rewriteId = info.jobId();
      try {
        resumeMerges();
      } catch (RocksDBException e) {
        LOG.warn("Merges must wait for the end of the purge: {}", e.toString());
      }
    }
  }

  @Override
  public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
    Rewrite current = rewrite;
    if (current != null && file.getJobId() == rewriteId) {
      try {
        current.throttle().rest();
      } catch (CancellationException e) {
        current.options().setCanceled(true);
      }
    } else if (file.getReason() == TableFileCreationReason.COMPACTION) {
      while (mergeMustWait()) {
        Uninterruptibles.sleepUninterruptibly(NAP);
      }
    }
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    Rewrite current = rewrite;
    if (current != null && file.getJobId() == rewriteId) {
      current.throttle().wrote(file.getFileSize());
    } else if (file.getReason() == TableFileCreationReason.COMPACTION) {
      pace.wrote(file.getFileSize());
    }
  }

  private synchronized boolean mergeMustWait() {
    Table table = paced;
    boolean aborting = rewrite != null && rewriteId == NOT_BEGUN;
    return table != null && !aborting && pace.isAhead(table.runs());
  }

  private void resumeMerges() throws RocksDBException {
    Table table = paced;
    if (table != null) {
      table.resumeMerges();
    }
  }
}
