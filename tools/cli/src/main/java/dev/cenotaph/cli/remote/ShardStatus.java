package dev.cenotaph.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the authority's map.
 *
 * @param primary null while no copy leads it
 * @param inSync the nodes whose copies are in sync, the primary included
 * @param behind the other nodes that hold a copy
 */
public record ShardStatus(
    int shard, @Nullable String primary, List<String> inSync, List<String> behind) {
  public static ShardStatus of(JsonNode item) {
    return new ShardStatus(
        item.path("shard").asInt(),
        item.path("primary").textValue(),
        nodes(item, true),
        nodes(item, false));
  }

  public static List<ShardStatus> of(HttpApi api, String store) throws IOException {
    List<ShardStatus> shards = new ArrayList<>();
    api.list("/v1/shards?store=" + URLEncoder.encode(store, UTF_8), item -> shards.add(of(item)));
    return shards;
  }

  private static List<String> nodes(JsonNode item, boolean inSync) {
    return item.path("copies")
        .valueStream()
        .filter(copy -> copy.path("in_sync").asBoolean() == inSync)
        .map(copy -> copy.path("node").asText())
        .toList();
  }

  /** Whether it has a primary, and every copy is in sync. */
  public boolean whole() {
    return primary != null && behind.isEmpty();
  }
}
