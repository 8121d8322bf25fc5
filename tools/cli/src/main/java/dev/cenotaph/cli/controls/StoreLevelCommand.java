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
      "Raise the level of a store that the hubs serve.",
      "Every erasure is partial until the store has confirmed it again at the new level."
    },
    footer = "  cenotaph store level crm fenced --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class StoreLevelCommand extends StoreCommands.OneStore {
  @Parameters(index = "1", paramLabel = "LEVEL", description = "counted, sealed or fenced.")
  String level;

  @Mixin Consent consent = new Consent();

  @Override
  protected void run() throws IOException {
    if (!StoreLevel.parse(level).isBelow(StoreLevel.SEALED) && !consent.given()) {
      confirm(
          "Does every writer of "
              + store
              + " pass the gate, as its page of the manual says? A level cannot be lowered.");
    }
    print(post("level", Map.of("level", level)), store + " is " + level + ".");
  }
}
