package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.launcher.ArchiveFile;
import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "archive",
    description =
        "Keep the authority's state outside the cluster, so that losing every machine undoes no erasure.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph archive set /mnt/archive --dir run",
      "  cenotaph archive status --dir run"
    },
    subcommands = {
      ArchiveCommands.Choose.class,
      ArchiveCommands.Off.class,
      ArchiveCommands.Show.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ArchiveCommands {
  private static final String RESTART =
      "It takes effect as the authority nodes restart, one at a time, with their new node.json.";

  @Command(
      name = "set",
      description = "Put the archive's folder in the authority's configuration files.",
      footer = "  cenotaph archive set /mnt/archive --dir run")
  static final class Choose extends ClusterCommand {
    @Parameters(
        paramLabel = "FOLDER",
        description = "An absolute path that exists on every authority host.")
    String folder;

    @Option(
        names = "--backup-every-s",
        paramLabel = "N",
        description = "The time between whole backups. Default: a day.")
    long backupEveryS = ArchiveSettings.DAILY_S;

    @Override
    protected void run() throws IOException {
      ArchiveSettings settings = new ArchiveSettings(folder, backupEveryS);
      lockFiles();
      ArchiveFile.write(dir, settings);
      print(settings, "The archive is " + folder + ". " + RESTART);
    }
  }

  @Command(
      name = "off",
      description = "Take the archive out of the configuration files. This deletes nothing.",
      footer = "  cenotaph archive off --dir run")
  static final class Off extends ClusterCommand {
    @Override
    protected void run() throws IOException {
      lockFiles();
      ArchiveFile.write(dir, null);
      print(Collections.singletonMap("folder", null), "The authority has no archive. " + RESTART);
    }
  }

  @Command(
      name = "status",
      description = "Show how far each authority node's archive is behind.",
      footer = "  cenotaph archive status --dir run")
  static final class Show extends ClusterCommand {
    @Parameters(paramLabel = "NODE", arity = "0..1", description = "Ask only this node.")
    @Nullable String node;

    @Override
    protected void run() throws IOException {
      if (node == null) {
        showAll();
        return;
      }
      checkArgument(
          clusterFile().map().node(node).store() == null, "%s is no authority node", node);
      JsonNode archive = httpApi().archive(node);
      print(archive, describe(node, archive));
    }

    /** Fails at the end if a node did not answer, so that the others are still shown. */
    private void showAll() throws IOException {
      Map<String, JsonNode> archives = new TreeMap<>();
      Failure unanswered = null;
      for (NodeSpec member : clusterFile().map().authority()) {
        try {
          archives.put(member.name(), httpApi().archive(member.name()));
        } catch (Failure e) {
          unanswered = e;
        }
      }
      print(
          archives,
          archives.entrySet().stream()
              .map(one -> describe(one.getKey(), one.getValue()))
              .collect(Collectors.joining("\n")));
      if (unanswered != null) {
        throw unanswered;
      }
    }

    private static String describe(String node, JsonNode archive) {
      if (!archive.hasNonNull("folder")) {
        return node + " has no archive.";
      }
      String folder = archive.get("folder").asText();
      String lagMs = archive.get("lag_ms").asText();
      return archive.hasNonNull("problem")
          ? "%s may lack the last %s ms or more. %s."
              .formatted(folder, lagMs, archive.get("problem").asText())
          : "%s had every change %s ms ago.".formatted(folder, lagMs);
    }
  }
}
