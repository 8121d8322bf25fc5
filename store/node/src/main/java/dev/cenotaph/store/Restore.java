package dev.cenotaph.store;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.http.NodeLock;
import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts a backup in place of a stopped node's data. */
public final class Restore {
  private Restore() {}

  /** For a caller with no token, who is audited as {@code local:} and the account's name. */
  public static BackupInfo newest(NodeConfig config) throws IOException {
    return newest(config, localUser());
  }

  public static String localUser() {
    return "local:" + System.getProperty("user.name");
  }

  /** As {@link #eachCopy}, giving the oldest of the backups. */
  public static BackupInfo newest(NodeConfig config, String by) throws IOException {
    return Collections.min(eachCopy(config, by), Comparator.comparingLong(BackupInfo::takenAtMs));
  }

  /**
   * Restores the newest backup of each copy that has one, and lists those. At its next start a copy
   * replays its log from there, and sweeps again whatever has been erased since.
   *
   * @param by who the audit log will name, once the node has started
   * @throws IllegalStateException if the node has no backup
   * @throws IOException if the node is running, or a file cannot be copied
   */
  public static List<BackupInfo> eachCopy(NodeConfig config, String by) throws IOException {
    Path spool = Layout.of(config).auditSpool();
    try (NodeLock ignored = NodeLock.acquire(config)) {
      Map<DataFolder, Backup> newest = new LinkedHashMap<>();
      for (int shard : Layout.shardsOf(config)) {
        Layout layout = Layout.of(config, shard);
        new Backups(Peers.storeOf(config), layout)
            .newest()
            .ifPresent(backup -> newest.put(new DataFolder(layout.data()), backup));
      }
      checkState(!newest.isEmpty(), "%s has no backup", config.name());
      LiveSpool.leave(config, spool, LiveSpool.action(NodeAction.Kind.RESTORE, by));
      for (Map.Entry<DataFolder, Backup> each : newest.entrySet()) {
        each.getKey().restore(each.getValue());
      }
      return newest.values().stream().map(Backup::info).toList();
    }
  }
}
