package dev.cenotaph.participant.maintenance;

import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.v1.BackupList;
import dev.cenotaph.protocol.v1.BackupRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  private static final int DELETIONS_KEPT = 1000;

  private final boolean external;
  private final Map<String, Long> deletedAtMs = new TreeMap<>();
  private final Map<Name, BackupRecord> known = new HashMap<>();

  KnownBackups(boolean external) {
    this.external = external;
  }

  /** Takes in what the authority holds. */
  void remember(BackupList remembered) {
    remembered.getBackupsList().forEach(backup -> known.putIfAbsent(Name.of(backup), backup));
    remembered
        .getDeletedList()
        .forEach(gone -> deletedAtMs.merge(gone.getId(), gone.getAtMs(), Math::max));
  }

  /** Takes in what the store lists now, and gives the whole list, oldest first. */
  BackupList update(
      List<BackupCatalog.Entry> listed, List<BackupCatalog.Deletion> deleted, long nowMs) {
    known.values().removeIf(backup -> !external || backup.getExpiresAtMs() <= nowMs);
    listed.stream()
        .map(KnownBackups::toMessage)
        .forEach(backup -> known.put(Name.of(backup), backup));
    deleted.forEach(gone -> deletedAtMs.merge(gone.id(), gone.atMs(), Math::max));
    known
        .keySet()
        .removeIf(name -> name.takenAtMs <= deletedAtMs.getOrDefault(name.id, Long.MIN_VALUE));
    while (deletedAtMs.size() > DELETIONS_KEPT) {
      deletedAtMs.remove(
          Collections.min(deletedAtMs.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    Comparator<BackupRecord> oldestFirst =
        Comparator.comparingLong(BackupRecord::getTakenAtMs).thenComparing(BackupRecord::getId);
    BackupList.Builder list = BackupList.newBuilder();
    deletedAtMs.forEach((id, atMs) -> list.addDeletedBuilder().setId(id).setAtMs(atMs));
    return list.addAllBackups(known.values().stream().sorted(oldestFirst).toList()).build();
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
