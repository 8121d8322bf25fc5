package dev.cenotaph.engines.kv;

import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;

import dev.cenotaph.engines.KeptLinks;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;
import org.slf4j.LoggerFactory;

/** Looks for {@link KeptLinks} before a merge deletes its inputs, or a flush the last manifest. */
final class LinkWatch extends AbstractEventListener {
  private final Path folder;

  LinkWatch(Path folder) {
    super(ON_COMPACTION_COMPLETED, ON_TABLE_FILE_CREATED);
    this.folder = folder;
  }

  @Override
  public void onCompactionCompleted(RocksDB db, CompactionJobInfo job) {
    look();
  }

  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    if (file.getReason() == TableFileCreationReason.FLUSH) {
      look();
    }
  }

  private void look() {
    try {
      KeptLinks.keepAll(folder, name -> name + OldFiles.TRASH);
    } catch (IOException e) {
      LoggerFactory.getLogger(LinkWatch.class).error("Cannot look for links in {}", folder, e);
    }
  }
}
