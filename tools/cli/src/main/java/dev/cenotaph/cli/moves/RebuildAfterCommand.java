package dev.cenotaph.cli.moves;

import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rebuild-after",
    description =
        "Set how long a node may be down before its copies are rebuilt on the store's other nodes, and its disk is written off.",
    footer = "  cenotaph store rebuild-after ledger 3600 --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RebuildAfterCommand extends ClusterCommand {
  @Parameters(index = "0", paramLabel = "STORE", description = "A store's name.")
  String store;

  @Parameters(
      index = "1",
      paramLabel = "SECONDS",
      description = "0 for never. It is 1800 at first.")
  int seconds;

  @Override
  protected void run() throws IOException {
    print(
        httpApi().post(MovingCommand.storePath(store, "rebuild-after"), Map.of("seconds", seconds)),
        seconds == 0
            ? "A node of " + store + " that is down is left for an operator."
            : "A node of "
                + store
                + " is rebuilt elsewhere once it has been down for "
                + seconds
                + " s.");
  }
}
