package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_BEGIN;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED;

import dev.cenotaph.engines.Room;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a whole table at a throttle's pace, by resting that compaction's thread before each
 * file. Between those rests, the {@link RocksBudget} paces it.
 *
 * <p>It gives up before a file that may not fit. A compaction that fills the disk leaves RocksDB
 * with an error that fails every flush until much room is free, and the Java binding cannot clear
 * it.
 */
final class Compactor extends AbstractEventListener {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** RocksDB lets a file grow to twice its target size, which is 64 MiB at most. */
  private static final long LARGEST_FILE_BYTES = 128 << 20;

  private static final class Job {
    final Table table;
    final CompactRangeOptions options;
    final Throttle throttle;
    final Room room;
    final AtomicLong unwrittenBytes;
    volatile boolean lacksRoom;

    Job(Table table, CompactRangeOptions options, Throttle throttle, LongSupplier freeBytes) {
      this.table = table;
      this.options = options;
      this.throttle = throttle;
      room = new Room(freeBytes);
      unwrittenBytes = new AtomicLong(table.fileBytes());
    }

    void cancelUnlessAFileFits() {
      if (!room.claim(Math.min(unwrittenBytes.get(), LARGEST_FILE_BYTES))) {
        lacksRoom = true;
        options.setCanceled(true);
      }
    }
  }

  private volatile @Nullable Job job;
  private volatile int jobId = -1;

  Compactor() {
    super(ON_COMPACTION_BEGIN, ON_TABLE_FILE_CREATION_STARTED, ON_TABLE_FILE_CREATED);
  }

  /** One thread at a time may call. */
  void rewrite(Table table, Throttle throttle, LongSupplier freeBytes)
      throws RocksDBException, IOException {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options.setExclusiveManualCompaction(false).setMaxSubcompactions(1);
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      // A compaction sees a later cancellation only if the flag was set, either way, at its start.
      options.setCanceled(false);
      Job current = new Job(table, options, throttle, freeBytes);
      job = current;
      try {
        // It can begin only while no merge runs, and paced merges may follow each other for ever.
        if (table.layout == Rocks.Layout.STAGED) {
          table.abortMerges();
        }
        table.compact(options);
      } catch (RocksDBException e) {
        if (current.lacksRoom) {
          throw Room.lacking(table.fileBytes(), "rewrite a table");
        }
        if (options.canceled()) {
          throw new CancellationException("The purge was stopped");
        }
        throw e;
      } finally {
        job = null;
        current.room.release();
        resumeMerges(table);
      }
    }
  }

  @Override
  public void onCompactionBegin(RocksDB db, CompactionJobInfo info) {
    Job current = job;
    if (current != null && info.compactionReason() == CompactionReason.kManualCompaction) {
      jobId = info.jobId();
      try {
        resumeMerges(current.table);
      } catch (RocksDBException e) {
        LOG.warn("Merges must wait for the end of the purge: {}", e.toString());
      }
    }
  }

  @Override
  public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
    Job current = job;
    if (current != null && file.getJobId() == jobId) {
      try {
        current.throttle.rest();
      } catch (CancellationException e) {
        current.options.setCanceled(true);
      }
      current.cancelUnlessAFileFits();
    }
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    Job current = job;
    if (current != null && file.getJobId() == jobId) {
      current.room.release();
      current.unwrittenBytes.addAndGet(-file.getFileSize());
    }
  }

  private static void resumeMerges(Table table) throws RocksDBException {
    if (table.layout == Rocks.Layout.STAGED) {
      table.resumeMerges();
    }
  }
}
