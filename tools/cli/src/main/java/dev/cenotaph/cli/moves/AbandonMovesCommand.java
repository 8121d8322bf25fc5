package dev.cenotaph.cli.moves;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon-moves",
    description =
        "Stop a store's drains and moves. Copies that have moved stay, and half-made ones are deleted.",
    footer = "  cenotaph store abandon-moves ledger --wait --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AbandonMovesCommand extends MovingCommand {
  @Parameters(paramLabel = "STORE", description = "A store's name.")
  String store;

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    if (!consent.given()) {
      JsonNode moves = api.get("/v1/moves?store=" + HttpApi.encode(store)).path("items");
      confirm((MoveText.of(moves) + "\nAbandon the moves of " + store + "?").strip());
    }
    JsonNode left = api.post(storePath(store, "abandon-moves"), Map.of());
    if (waits) {
      awaitMoves(api, store);
    }
    print(left, "The moves of " + store + " are abandoned.");
  }
}
