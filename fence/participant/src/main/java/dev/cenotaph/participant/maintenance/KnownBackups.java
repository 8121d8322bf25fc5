package dev.cenotaph.participant.maintenance;

import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.v1.BackupList;
import dev.cenotaph.protocol.v1.BackupRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The backups that a node's certificates name.
 *
 * <p>A built-in store lists its backup folder, which a restore leaves alone. An external store
 * keeps its list with its data, where a restore rolls it back, so that list is merged into the one
 * that the authority holds.
 */
final class KnownBackups {
  /**
   * A backup's id and time together, because an id may be reused while the older backup still
   * exists.
   */
  private record Name(String id, long takenAtMs) {
    static Name of(BackupRecord backup) {
      return new Name(backup.getId(), backup.getTakenAtMs());
    }
  }

  private final boolean external;
  private final Map<Name, BackupRecord> known = new HashMap<>();

  KnownBackups(boolean external) {
    this.external = external;
  }

  /** Takes in what the authority holds. */
  void remember(BackupList remembered) {
    remembered.getBackupsList().forEach(backup -> known.putIfAbsent(Name.of(backup), backup));
  }

  /** Takes in what the store lists now, and gives the whole list, oldest first. */
  BackupList update(
      List<BackupCatalog.Entry> listed, List<BackupCatalog.Deletion> deleted, long nowMs) {
    known.values().removeIf(backup -> !external || backup.getExpiresAtMs() <= nowMs);
    listed.stream()
        .map(KnownBackups::toMessage)
        .forEach(backup -> known.put(Name.of(backup), backup));
    for (BackupCatalog.Deletion gone : deleted) {
      known.keySet().removeIf(name -> name.id.equals(gone.id()) && name.takenAtMs <= gone.atMs());
    }
    Comparator<BackupRecord> oldestFirst =
        Comparator.comparingLong(BackupRecord::getTakenAtMs).thenComparing(BackupRecord::getId);
    return BackupList.newBuilder()
        .addAllBackups(known.values().stream().sorted(oldestFirst).toList())
        .build();
  }

  private static BackupRecord toMessage(BackupCatalog.Entry backup) {
    return BackupRecord.newBuilder()
        .setId(backup.id())
        .setTakenAtMs(backup.takenAtMs())
        .setExpiresAtMs(backup.expiresAtMs())
        .setScrubbedAtMs(backup.scrubbedAtMs())
        .setSwept(backup.swept().toMessage())
        .setPurged(backup.purged().toMessage())
        .build();
  }
}
