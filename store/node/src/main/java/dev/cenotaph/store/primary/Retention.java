package dev.cenotaph.store.primary;

import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.util.List;

/** Bounds a primary's log: backs the node up as the log grows, and drops what the backups cover. */
final class Retention {
  /** Backups thin out as the store grows, so that their cost stays in step with the writes. */
  private static final int STORE_BYTES_PER_LOG_BYTE = 4;

  private Retention() {}

  static void enforce(Parts parts, StoreIncarnation session, WriteLog log) throws IOException {
    List<Backup> usable =
        parts.backups().all().stream()
            .filter(backup -> log.fit(backup.marker()) == WriteLog.Fit.FOLLOWS)
            .toList();
    long covered = 0;
    long allowedBytes = parts.tuning().backupAfterBytes();
    if (!usable.isEmpty()) {
      // Every retained backup, and the data folder after a crash, can still roll forward.
      long needed = Math.min(usable.get(0).marker().offset(), session.checkpointOffset());
      log.dropTowards(needed, parts.tuning().keepLogBytes());
      Backup newest = usable.get(usable.size() - 1);
      covered = newest.marker().offset();
      allowedBytes = Math.max(allowedBytes, newest.bytes() / STORE_BYTES_PER_LOG_BYTE);
    }
    if (log.bytesAfter(covered) >= allowedBytes || parts.backups().newestIsAgeing()) {
      session.backup();
    }
  }
}
