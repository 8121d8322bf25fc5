package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;

import dev.cenotaph.engines.ScratchCopy;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;

/**
 * Ends the process when a table file cannot be written or synced. RocksDB would only turn
 * read-only, and the node would go on confirming writes. {@code onBackgroundError} will not do: the
 * Java binding has no names for the reasons that a database with no write-ahead log gives.
 */
final class FailedWrites extends AbstractEventListener {
  FailedWrites() {
    super(ON_TABLE_FILE_CREATED);
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    Status status = file.getStatus();
    if (isFatal(file.getReason(), status)) {
      ScratchCopy.spoilOrHalt(
          Path.of(file.getDbName()),
          "Cannot write a table file",
          new IOException(status.getState()));
    }
  }

  /** A compaction that finds no room leaves its inputs whole, and the database goes on. */
  static boolean isFatal(TableFileCreationReason reason, Status status) {
    boolean onlyLacksRoom =
        reason == TableFileCreationReason.COMPACTION
            && status.getSubCode() == Status.SubCode.NoSpace;
    return status.getCode() == Status.Code.IOError && !onlyLacksRoom;
  }
}
