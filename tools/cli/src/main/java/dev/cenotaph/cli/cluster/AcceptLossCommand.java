package dev.cenotaph.cli.cluster;

import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "accept-loss",
    description = {
      "Let a store node serve again although its log is gone.",
      "Writes that only the log held are lost for good. Erased subjects stay erased. The node must be running."
    },
    footer = "  cenotaph accept-loss ledger-0 --dir run")
public final class AcceptLossCommand extends NodeCommand {
  @Mixin Consent consent = new Consent();

  @Override
  protected void run() throws IOException {
    HttpApi api = httpApi();
    if (!consent.given()) {
      remarks().println(node + ": " + api.storeStatus(node).path("not_serving").asText("serving"));
      confirm("Give up the writes that its log held? This cannot be undone.");
    }
    api.acceptLoss(node);
    print(Map.of("node", node), node + " has accepted the loss of its log.");
  }
}
