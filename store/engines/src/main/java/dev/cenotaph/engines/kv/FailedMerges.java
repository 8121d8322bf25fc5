package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED;

import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.Status;

/**
 * Notes that a merge has met a bad block. It has left its inputs whole, and will be tried again.
 */
final class FailedMerges extends AbstractEventListener {
  private final AtomicBoolean met = new AtomicBoolean();

  FailedMerges() {
    super(ON_COMPACTION_COMPLETED);
  }

  @Override
  public void onCompactionCompleted(RocksDB db, CompactionJobInfo job) {
    if (job.status().getCode() == Status.Code.Corruption) {
      met.set(true);
    }
  }

  /** Whether one has since the last call. */
  boolean metDamage() {
    return met.getAndSet(false);
  }
}
