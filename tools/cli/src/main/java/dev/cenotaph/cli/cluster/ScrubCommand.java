package dev.cenotaph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "scrub",
    description = "Replace each of a running store node's backups by a copy without erased rows.",
    footer = "  cenotaph scrub ledger-0 --dir run")
public final class ScrubCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    JsonNode backups = httpApi().scrub(node);
    StringBuilder text = new StringBuilder();
    for (JsonNode backup : backups.path("items")) {
      text.append("\n  ").append(backup.path("path").asText());
      text.append(", up to erasure ").append(backup.path("scrubbed_through").asLong());
    }
    print(
        backups,
        text.isEmpty()
            ? node + " has no backup"
            : "These backups of " + node + " hold no row of any erasure that it knows of:" + text);
  }
}
