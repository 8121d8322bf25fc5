package dev.cenotaph.store.replication;

import dev.cenotaph.store.log.WriteLog;
import java.util.List;

/**
 * Bounds a primary's log: asks for backups as the log grows, and drops what they cover.
 *
 * @param backupAfterBytes the least growth of the log at which a backup is due
 * @param keepLogBytes how much log is kept for slow replicas even when backups cover it
 */
public record Retention(long backupAfterBytes, long keepLogBytes) {
  /** Backups thin out as the store grows, so that their cost stays in step with the writes. */
  private static final int STORE_BYTES_PER_LOG_BYTE = 4;

  /** Drops a little of what neither the data folder after a crash nor any backup needs. */
  public void trim(WriteLog log, List<Snapshot> oldestFirst, long checkpointOffset) {
    List<Snapshot> usable = usable(log, oldestFirst);
    if (!usable.isEmpty()) {
      log.dropTowards(Math.min(usable.get(0).marker().offset(), checkpointOffset), keepLogBytes);
    }
  }

  /** Whether a lost data folder could not be brought back, as on a copy that was just seeded. */
  public static boolean lacksBase(WriteLog log, List<Snapshot> backups) {
    return log.startOffset() > 0 && usable(log, backups).isEmpty();
  }

  public boolean backupIsDue(WriteLog log, List<Snapshot> oldestFirst) {
    List<Snapshot> usable = usable(log, oldestFirst);
    if (usable.isEmpty()) {
      return log.bytesAfter(0) >= backupAfterBytes;
    }
    Snapshot newest = usable.get(usable.size() - 1);
    return log.bytesAfter(newest.marker().offset())
        >= Math.max(backupAfterBytes, newest.bytes() / STORE_BYTES_PER_LOG_BYTE);
  }

  private static List<Snapshot> usable(WriteLog log, List<Snapshot> backups) {
    return backups.stream()
        .filter(backup -> log.fit(backup.marker()) == WriteLog.Fit.FOLLOWS)
        .toList();
  }
}
