package dev.cenotaph.store;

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

/** Puts a backup in place of a stopped node's data. */
public final class Restore {
  private Restore() {}

  /** For a caller with no token, who is audited as {@code local:} and the account's name. */
  public static BackupInfo newest(NodeConfig config) throws IOException {
    return newest(config, "local:" + System.getProperty("user.name"));
  }

  /**
   * Restores the node's newest backup. At its next start the node replays the log from there, and
   * sweeps again whatever has been erased since.
   *
   * @param by who the audit log will name, once the node has started
   * @throws IllegalStateException if the node has no backup
   * @throws IOException if the node is running, or a file cannot be copied
   */
  public static BackupInfo newest(NodeConfig config, String by) throws IOException {
    Layout layout = Layout.of(config);
    try (NodeLock ignored = NodeLock.acquire(config)) {
      Backup backup =
          new Backups(Peers.storeOf(config), layout)
              .newest()
              .orElseThrow(() -> new IllegalStateException(config.name() + " has no backup"));
      LiveSpool.leave(config, layout.auditSpool(), LiveSpool.action(NodeAction.Kind.RESTORE, by));
      new DataFolder(layout.data()).restore(backup);
      return backup.info();
    }
  }
}
