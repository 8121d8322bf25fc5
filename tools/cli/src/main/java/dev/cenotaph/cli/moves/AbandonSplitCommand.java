package dev.cenotaph.cli.moves;

import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon-split",
    description =
        "Stop a split that is still waiting for a copy. Once the shards have doubled, it must finish.",
    footer = "  cenotaph store abandon-split ledger --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AbandonSplitCommand extends ClusterCommand {
  @Parameters(paramLabel = "STORE", description = "A store's name.")
  String store;

  @Override
  protected void run() throws IOException {
    print(
        httpApi().post(MovingCommand.storePath(store, "abandon-split"), Map.of()),
        store + " is not being split.");
  }
}
