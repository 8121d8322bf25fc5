package dev.cenotaph.authority.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Each store's spec and addresses. They come from this node's configuration, and from what was
 * registered when the store joined or gained copies. The configuration's address for a node wins,
 * so that an administrator can move one. Any thread may call.
 */
public final class StoreMaps {
  private final ClusterMap configured;

  /** By the registered JSON, of which a store has two versions at most. */
  private final Map<String, ClusterMap> merged = new ConcurrentHashMap<>();

  public StoreMaps(ClusterMap configured) {
    this.configured = configured;
  }

  /** A map that has the store and all its nodes, unless nothing describes the store. */
  public Optional<ClusterMap> of(View view, String store) {
    String json = view.controls().saved().getNewcomersOrDefault(store, "");
    return json.isEmpty()
        ? configured(store)
        : Optional.of(merged.computeIfAbsent(json, text -> merge(store, text)));
  }

  public Optional<ClusterMap> configured(String store) {
    return Optional.of(configured)
        .filter(map -> map.stores().stream().anyMatch(spec -> spec.name().equals(store)));
  }

  private ClusterMap merge(String store, String json) {
    ClusterMap registered = Json.parse(json.getBytes(UTF_8), ClusterMap.class);
    if (configured(store).isEmpty()) {
      return registered;
    }
    StoreSpec own = configured.store(store);
    StoreSpec raised = registered.store(store);
    if (raised.copies() <= own.copies()) {
      return configured;
    }
    Map<String, NodeSpec> nodes = new LinkedHashMap<>();
    configured.authority().forEach(node -> nodes.put(node.name(), node));
    registered.nodesOf(store).forEach(node -> nodes.put(node.name(), node));
    configured.nodesOf(store).forEach(node -> nodes.put(node.name(), node));
    return new ClusterMap(
        configured.id(),
        List.of(own.withCopies(raised.copies(), raised.nodes())),
        List.copyOf(nodes.values()));
  }
}
