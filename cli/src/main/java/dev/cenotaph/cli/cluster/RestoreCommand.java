package dev.cenotaph.cli.cluster;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.store.BackupInfo;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;

@Command(
    name = "restore",
    description = {
      "Put a stopped store node's newest backup in place of its data.",
      "When it starts, it rolls forward from the log and sweeps every erasure since the backup before it serves."
    },
    footer = {
      "  cenotaph stop ledger-0 --dir run",
      "  cenotaph restore ledger-0 --dir run",
      "  cenotaph start ledger-0 --dir run"
    })
public final class RestoreCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    new HttpApi(clusterFile(), "").storeNode(node);
    LocalCluster cluster = localCluster();
    if (cluster.node(node).isRunning()) {
      throw new Failure(
          Failure.Kind.REFUSED, node + " is running; \"cenotaph stop " + node + "\" stops it");
    }
    BackupInfo backup;
    try {
      backup = Restore.newest(cluster.layout().config(node));
    } catch (IllegalStateException e) {
      throw new Failure(Failure.Kind.REFUSED, e.getMessage());
    }
    print(
        backup,
        "Restored %s from the backup of %s. \"cenotaph start %s\" starts it."
            .formatted(node, Instant.ofEpochMilli(backup.takenAtMs()), node));
  }
}
