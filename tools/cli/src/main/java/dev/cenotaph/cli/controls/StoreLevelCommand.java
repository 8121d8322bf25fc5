package dev.cenotaph.cli.controls;

import dev.cenotaph.cli.Consent;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "level",
    description = {
      "Raise a service's level.",
      "Every erasure is partial until the service has confirmed it again at the new level."
    },
    footer = "  cenotaph store level crm fenced --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class StoreLevelCommand extends StoreCommands.OneStore {
  @Parameters(index = "1", paramLabel = "LEVEL", description = "counted or fenced.")
  String level;

  @Mixin Consent consent = new Consent();

  @Override
  protected void run() throws IOException {
    if (StoreLevel.parse(level) == StoreLevel.FENCED && !consent.given()) {
      confirm(
          "Does every writer of "
              + store
              + " ask the gate and lock the guard? A level cannot be lowered.");
    }
    print(post("level", Map.of("level", level)), store + " is " + level + ".");
  }
}
