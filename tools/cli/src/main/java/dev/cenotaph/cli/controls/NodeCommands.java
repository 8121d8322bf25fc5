package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.moves.AddNodeCommand;
import dev.cenotaph.cli.moves.DrainCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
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
    subcommands = {AddNodeCommand.class, DrainCommand.class, NodeCommands.WriteOff.class})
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
}
