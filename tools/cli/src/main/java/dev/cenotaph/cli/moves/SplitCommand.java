package dev.cenotaph.cli.moves;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ShardStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "split",
    description = {
      "Double a store's shards while it serves, with those of its replicas. This cannot be undone.",
      "Each new shard begins on its parent's nodes. If a split is under way, this begins no other."
    },
    footer = "  cenotaph store split ledger --wait --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SplitCommand extends MovingCommand {
  @Parameters(paramLabel = "STORE", description = "A store's name.")
  String store;

  @Option(
      names = "--from",
      paramLabel = "SHARDS",
      description =
          "How many shards it has before the split. With this, running the command again never splits it twice.")
  @Nullable Integer from;

  @Override
  Map<String, ?> request(boolean preview) {
    return from == null ? super.request(preview) : Map.of("preview", preview, "from_shards", from);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    String path = storePath(store, "split");
    JsonNode plan = preview(api, path);
    from = plan.path("from_shards").asInt();
    List<String> stores =
        Stream.concat(Stream.of(store), plan.path("replicas").valueStream().map(JsonNode::asText))
            .toList();
    String change = String.join(", ", stores) + " from " + from + " to " + 2 * from + " shards";
    if (!consent.given()) {
      confirm(
          "Apps that call a shard by its number must follow the new table; see docs/splitting.md.\n"
              + "Split "
              + change
              + ", for good?");
    }
    order(api, path);
    if (waits) {
      awaitNone(
          api,
          "/v1/splits",
          split -> stores.contains(split.path("store").asText()),
          MoveText::ofSplit);
      if (ShardStatus.of(api, store).size() < 2 * from) {
        throw new Failure(
            Failure.Kind.REFUSED,
            store
                + " still has "
                + from
                + " shards, because the split was abandoned. Run this again.");
      }
    }
    print(
        plan,
        waits
            ? "Split " + change + "."
            : "Splitting " + change + ". \"cenotaph status\" shows the progress.");
  }
}
