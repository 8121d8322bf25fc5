package dev.cenotaph.protocol.shards;

import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Reads and combines what the authority says of one store's shards. */
public final class ShardMaps {
  private ShardMaps() {}

  /** Empty while the shard has no primary. */
  public static Optional<NodeAddress> primary(StoreShards store, int shard) {
    return node(store, store.getShards(shard).getPrimary());
  }

  public static Optional<NodeAddress> node(StoreShards store, String name) {
    return store.getNodesList().stream().filter(node -> node.getName().equals(name)).findFirst();
  }

  /**
   * Each shard at the higher of its two versions. Addresses have no version, so those that were
   * just heard win, unless they come from a member that is behind.
   */
  static StoreShards merge(StoreShards known, StoreShards heard) {
    StoreShards.Builder merged = heard.toBuilder();
    boolean behind = false;
    for (int shard = 0; shard < known.getShardsCount(); shard++) {
      ShardState state = known.getShards(shard);
      if (shard >= heard.getShardsCount()) {
        merged.addShards(state);
        behind = true;
      } else if (state.getVersion() > heard.getShards(shard).getVersion()) {
        merged.setShards(shard, state);
        behind = true;
      }
    }
    if (behind) {
      Map<String, NodeAddress> nodes = new LinkedHashMap<>();
      known.getNodesList().forEach(node -> nodes.put(node.getName(), node));
      heard.getNodesList().forEach(node -> nodes.putIfAbsent(node.getName(), node));
      merged.clearNodes().addAllNodes(nodes.values());
    }
    return merged.build();
  }
}
