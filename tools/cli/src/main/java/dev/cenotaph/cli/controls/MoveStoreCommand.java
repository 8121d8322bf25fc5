package dev.cenotaph.cli.controls;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "move",
    description =
        "Choose the hub that sweeps a service. Another takes over while that one is down.",
    footer = "  cenotaph store move crm --hub hub-1 --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MoveStoreCommand extends StoreCommands.OneStore {
  @Option(names = "--hub", required = true, paramLabel = "HUB", description = "The hub's name.")
  String hub;

  @Override
  protected void run() throws IOException {
    print(post("move", Map.of("hub", hub)), hub + " sweeps " + store + " whenever it is up.");
  }
}
