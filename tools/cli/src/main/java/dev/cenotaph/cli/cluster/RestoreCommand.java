package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.http.SavedTokens;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.store.BackupInfo;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Put a stopped store node's newest backup in place of its data, for each of its copies that has one.",
      "When it starts, it rolls forward from the log and sweeps every erasure since the backup before it serves.",
      "On an authority node, this is \"recover\" with a backup as one more source."
    },
    footer = {
      "  cenotaph stop ledger-0 --dir run",
      "  cenotaph restore ledger-0 --dir run",
      "  cenotaph start ledger-0 --dir run",
      "  cenotaph restore authority-0 --from authority.zip --dir run"
    })
public final class RestoreCommand extends RecoverCommand {
  @Option(names = "--from", paramLabel = "FILE", description = "A backup of the authority.")
  @Nullable Path from;

  @Override
  protected void run() throws IOException {
    if (clusterFile().map().node(node).store() == null) {
      checkArgument(from != null, "Name the authority's backup with --from FILE");
      recover(from);
      return;
    }
    checkArgument(
        from == null && options.lost.isEmpty() && options.overruled.isEmpty(),
        "--from, --lost and --overrule are for an authority node");
    LocalCluster cluster = withNodeStopped();
    List<BackupInfo> backups;
    try {
      backups = restore(cluster.layout().config(node));
    } catch (IllegalStateException e) {
      throw new Failure(Failure.Kind.REFUSED, e.getMessage());
    }
    String start = "\"cenotaph start %s\" starts it.".formatted(node);
    if (backups.size() == 1) {
      BackupInfo backup = backups.get(0);
      print(backup, "Restored %s from the backup of %s. %s".formatted(node, when(backup), start));
    } else {
      String each =
          backups.stream()
              .map(backup -> "  %s, of %s\n".formatted(backup.path(), when(backup)))
              .collect(Collectors.joining());
      print(Map.of("items", backups), "Restored the copies on " + node + " from\n" + each + start);
    }
  }

  private static Instant when(BackupInfo backup) {
    return Instant.ofEpochMilli(backup.takenAtMs());
  }

  /** A host's bundle holds no token, and whoever can write to its folders needs none. */
  private List<BackupInfo> restore(NodeConfig config) throws IOException {
    String token = tokenIfAny(clusterFile());
    return Restore.eachCopy(
        config,
        token.isEmpty() ? Restore.localUser() : operator(config),
        aside ->
            remarks()
                .println(
                    "No primary showed that it has this replica's rows, so they are kept in "
                        + aside
                        + "."));
  }

  /**
   * The operator's name for the audit log. It is looked up locally, because no node is serving that
   * could check the token.
   */
  private String operator(NodeConfig config) {
    return SavedTokens.load(config)
        .authenticate("Bearer " + token(clusterFile()))
        .filter(grant -> grant.role() == Role.OPERATOR)
        .map(Grant::name)
        .orElseThrow(() -> new Failure(Failure.Kind.REFUSED, "This needs an operator's token"));
  }
}
