package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.moves.AddNodeCommand;
import dev.cenotaph.cli.moves.DrainCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Add, drain or write off a store node.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph node add ledger --dir run",
      "  cenotaph node drain ledger-0 --wait --dir run",
      "  cenotaph node write-off ledger-2 --reason 'Machine destroyed, INC-412' --dir run"
    },
    subcommands = {
      AddNodeCommand.class,
      DrainCommand.class,
      NodeCommands.WriteOff.class,
      NodeCommands.Destroyed.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodeCommands {
  @Command(
      name = "write-off",
      description = {
        "Stop waiting for a node's copies. This erases nothing, and is never shown as a confirmation.",
        "Its disk is named on the certificate of every erasure that it had not purged, later ones included."
      },
      footer = "  cenotaph node write-off ledger-2 --reason 'Machine destroyed, INC-412' --dir run")
  static final class WriteOff extends ClusterCommand {
    @Parameters(paramLabel = "NODE", description = "A store node's name.")
    String node;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Why, for the audit log and for certificates.")
    String reason;

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException {
      if (!consent.given()) {
        confirm(
            "Write off %s? Certificates will name its disk for good, and this cannot be undone."
                .formatted(node));
      }
      JsonNode answer =
          httpApi()
              .post("/v1/nodes/" + HttpApi.encode(node) + "/write-off", Map.of("reason", reason));
      print(
          answer,
          node
              + " is written off, and erasures no longer wait for it. Destroy its disk if you can,"
              + " and start the node on a new one to rebuild its copies.");
    }
  }

  @Command(
      name = "destroyed",
      description =
          "Record that a node's written-off disk was destroyed. Certificates then give your word for it.",
      footer = "  cenotaph node destroyed ledger-2 --reason 'Shredded, receipt 8812' --dir run")
  static final class Destroyed extends ClusterCommand {
    @Parameters(paramLabel = "NODE", description = "A store node's name.")
    String node;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "How you know, for the audit log and for certificates.")
    String reason;

    @Option(
        names = "--disk",
        paramLabel = "ID",
        description = "Which disk, if several of the node's were written off.")
    Optional<String> disk = Optional.empty();

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException {
      if (!consent.given()) {
        confirm(
            "State that the written-off disk of "
                + node
                + " was destroyed? This cannot be undone.");
      }
      Map<String, String> word = new HashMap<>(Map.of("reason", reason));
      disk.ifPresent(id -> word.put("disk_id", id));
      print(
          httpApi().post("/v1/nodes/" + HttpApi.encode(node) + "/destroyed", word),
          "Recorded. New certificates give your word beside that disk.");
    }
  }
}
