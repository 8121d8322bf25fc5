package dev.cenotaph.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.NodeAddress;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds a node by its name. cluster.json comes first, because repairs must work without the
 * authority. The authority knows the store nodes that have joined or moved since it was written.
 */
final class NodePlaces {
  /** Gives the answer to {@code GET /v1/shards}. */
  interface Shards {
    JsonNode get() throws IOException;
  }

  private final ClusterMap file;
  private final Supplier<Map<String, NodeSpec>> registered;
  private final Map<String, NodeSpec> moved = new ConcurrentHashMap<>();

  NodePlaces(ClusterMap file, Shards shards) {
    this.file = file;
    registered = Suppliers.memoize(() -> storeNodes(shards));
  }

  /** Where to try first. Throws {@link IllegalArgumentException} if no node has the name. */
  NodeSpec first(String name) {
    return Optional.ofNullable(moved.get(name))
        .or(() -> file.nodes().stream().filter(node -> node.name().equals(name)).findFirst())
        .or(() -> Optional.ofNullable(registered.get().get(name)))
        .orElseGet(() -> file.node(name));
  }

  /** Calls the node, and again if it cannot be reached and has since started somewhere else. */
  <T> T call(String name, Function<NodeSpec, T> call) {
    NodeSpec first = first(name);
    try {
      return call.apply(first);
    } catch (Failure e) {
      boolean unreachable = first.store() != null && e.getCause() instanceof IOException;
      NodeSpec now = unreachable ? registered.get().get(name) : null;
      if (now == null || now.http().equals(first.http())) {
        throw e;
      }
      moved.put(name, now);
      return call.apply(now);
    }
  }

  /** None if the authority does not answer, so that the caller's own failure is the one shown. */
  private static Map<String, NodeSpec> storeNodes(Shards shards) {
    Map<String, NodeSpec> nodes = new HashMap<>();
    try {
      for (JsonNode shard : shards.get().path("items")) {
        for (JsonNode copy : shard.path("copies")) {
          if (copy.hasNonNull("http")) {
            String name = copy.path("node").asText();
            var address =
                NodeAddress.newBuilder().setName(name).setHttp(copy.path("http").asText());
            nodes.put(name, NodeSpec.heardOf(address.build(), shard.path("store").asText(), 0));
          }
        }
      }
      return nodes;
    } catch (Failure | IOException unknown) {
      return Map.of();
    }
  }
}
