package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.ShardStatus;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "shards",
    description = "Show each shard's primary, and which of its copies are in sync.",
    footer = {"  cenotaph shards --dir run", "  cenotaph shards --store ledger --json --dir run"})
public final class ShardsCommand extends ListCommand {
  @Option(names = "--store", paramLabel = "STORE", description = "Only this store's shards.")
  @Nullable String store;

  @Override
  protected void run() throws IOException {
    list(
        "/v1/shards" + query("store", store),
        Long.MAX_VALUE,
        "store",
        "shard",
        "epoch",
        "primary",
        "in_sync",
        "behind",
        "stopped_because");
  }

  @Override
  JsonNode column(JsonNode item, String name) {
    return switch (name) {
      case "in_sync" -> Json.MAPPER.valueToTree(ShardStatus.of(item).inSync());
      case "behind" -> Json.MAPPER.valueToTree(ShardStatus.of(item).behind());
      default -> super.column(item, name);
    };
  }
}
