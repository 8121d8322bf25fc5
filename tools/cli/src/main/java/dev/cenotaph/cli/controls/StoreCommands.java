package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.moves.AbandonMovesCommand;
import dev.cenotaph.cli.moves.AbandonSplitCommand;
import dev.cenotaph.cli.moves.RebalanceCommand;
import dev.cenotaph.cli.moves.RebuildAfterCommand;
import dev.cenotaph.cli.moves.SplitCommand;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "store",
    description = "List, add and retire stores, raise their copies, and control their sweeps.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph store list --dir run",
      "  cenotaph store pause search --dir run"
    },
    subcommands = {
      StoreCommands.Show.class,
      StoreCommands.Pause.class,
      StoreCommands.Resume.class,
      StoreCommands.Limit.class,
      StoreCommands.Retry.class,
      LeaseCommand.class,
      AddStoreCommand.class,
      CopiesCommand.class,
      SplitCommand.class,
      AbandonSplitCommand.class,
      RebalanceCommand.class,
      AbandonMovesCommand.class,
      RebuildAfterCommand.class,
      MoveStoreCommand.class,
      ReopenedRowsCommand.class,
      StoreLevelCommand.class,
      StoreFenceCommand.class,
      RoundCommand.class,
      StoreCommands.Retire.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class StoreCommands {
  abstract static class OneStore extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "STORE", description = "The store's name.")
    String store;

    /** For a command that writes files before it asks the authority for anything. */
    static void checkOperator(HttpApi api) throws IOException {
      checkArgument(
          api.get("/v1/me").path("role").asText().equals("operator"),
          "This needs an operator's token");
    }

    final JsonNode post(String action, Object body) throws IOException {
      return httpApi().post("/v1/stores/" + HttpApi.encode(store) + "/" + action, body);
    }
  }

  @Command(
      name = "list",
      description = "Show how each store stands.",
      footer = "  cenotaph store list --dir run")
  static final class Show extends ListCommand {
    @Override
    protected void run() throws IOException {
      list(
          "/v1/stores", Long.MAX_VALUE, "name", "kind", "state", "backlog", "paused", "rows_per_s");
    }
  }

  @Command(
      name = "pause",
      description = "Stop a store's sweeps. It still refuses and hides erased subjects.",
      footer = "  cenotaph store pause search --dir run")
  static final class Pause extends OneStore {
    @Override
    protected void run() throws IOException {
      print(
          post("pause", Map.of()),
          store + " is paused. Every erasure stays partial until it is resumed.");
    }
  }

  @Command(
      name = "resume",
      description = "Let a paused store sweep again.",
      footer = "  cenotaph store resume search --dir run")
  static final class Resume extends OneStore {
    @Override
    protected void run() throws IOException {
      print(post("resume", Map.of()), store + " is sweeping again.");
    }
  }

  @Command(
      name = "limit",
      description = "Limit the rows that a store's sweeps remove each second.",
      footer = {
        "  cenotaph store limit search 5000 --dir run",
        "  cenotaph store limit search none --dir run"
      })
  static final class Limit extends OneStore {
    private record Request(@Nullable Long rowsPerS) {}

    @Parameters(index = "1", paramLabel = "ROWS", description = "A number, or none.")
    String rows;

    @Override
    protected void run() throws IOException {
      Long rate = Longs.tryParse(rows);
      checkArgument(rate != null || rows.equals("none"), "The limit is a number, or none");
      print(
          post("limit", new Request(rate)),
          store
              + (rate == null ? " has no limit." : " removes at most " + rate + " rows a second."));
    }
  }

  @Command(
      name = "retry",
      description = "Try a store's failing subjects again now.",
      footer = "  cenotaph store retry search --dir run")
  static final class Retry extends OneStore {
    @Override
    protected void run() throws IOException {
      print(post("retry", Map.of()), "Asked " + store + " to try again.");
    }
  }

  @Command(
      name = "retire",
      description = {
        "Stop waiting for a store, for good. This erases nothing, and is never shown as a confirmation.",
        "Its nodes refuse every request from then on. Destroying their data is up to you."
      },
      footer = "  cenotaph store retire legacy --reason 'Disks shredded, CHG-881' --dir run")
  static final class Retire extends OneStore {
    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Why, for the audit log.")
    String reason;

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException {
      if (!consent.given()) {
        confirm(
            "Retire " + store + "? Erasures will complete without it, and this cannot be undone.");
      }
      lockFiles();
      JsonNode retired = post("retire", Map.of("reason", reason));
      String advice = "Stop its nodes, take it out of the topology, and destroy its data.";
      if (retired.has("level")) {
        advice = "The hubs refuse its calls from now on. Destroying its data is up to you.";
        if (clusterFile().caPem() == null) {
          HubFiles.delete(Layout.open(dir), store);
        }
      } else if (clusterFile().caPem() == null) {
        // Its nodes never serve again, so "up" would wait for them in vain.
        LocalCluster cluster = localCluster();
        Layout layout = cluster.layout();
        layout.cluster().map().nodesOf(store).stream()
            .map(NodeSpec::name)
            .filter(node -> !layout.isAgent(node))
            .forEach(cluster::stop);
        ClusterEdits.removeStore(layout, store);
        advice = "Its data is still under " + dir.resolve("nodes") + ", for you to destroy.";
      }
      print(retired, store + " is retired. " + advice);
    }
  }
}
