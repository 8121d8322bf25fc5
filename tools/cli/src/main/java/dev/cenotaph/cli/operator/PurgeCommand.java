package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description = {
      "Have the stores remove erased rows' bytes from their files now, not by their deadline.",
      "\"cenotaph status SUBJECT\" shows when each has. Backups are left alone."
    },
    footer = {"  cenotaph purge --dir run", "  cenotaph purge --store ledger --dir run"})
public final class PurgeCommand extends ClusterCommand {
  @Option(names = "--store", paramLabel = "NAME", description = "Only this store.")
  @Nullable String store;

  @Override
  protected void run() throws IOException {
    JsonNode asked = httpApi().purge(store);
    print(
        asked,
        "Asked %s to purge every erasure up to id %s."
            .formatted(store == null ? "every store" : store, asked.path("through").asText()));
  }
}
