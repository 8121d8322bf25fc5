package dev.cenotaph.protocol.shards;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.ShardTable;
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
   * Whether the node has one of the shard's copies. One that is only left to be deleted is none.
   */
  public static boolean holds(ShardState shard, String node) {
    return shard.getCopiesList().stream().anyMatch(place -> place.getNode().equals(node));
  }

  /** The copy that a move is bringing in. A shard has one at most. */
  public static Optional<CopyPlace> arriving(ShardState shard) {
    return shard.getCopiesList().stream().filter(place -> !place.getReplaces().isEmpty()).findAny();
  }

  /** Who serves each subject, and who holds it. */
  public static ShardMap owners(StoreShards store) {
    return store.hasTable()
        ? ShardMap.ofModuli(
            Lists.transform(store.getTable().getRowsList(), ShardTable.Row::getModulus))
        : new ShardMap(store.getShardsCount());
  }

  /**
   * The table, each shard and each address at the higher of its two versions. Of two addresses with
   * one version, the one that was just heard wins, unless it comes from a member that is behind.
   */
  static StoreShards merge(StoreShards known, StoreShards heard) {
    StoreShards.Builder merged = heard.toBuilder();
    boolean behind = known.getTable().getVersion() > heard.getTable().getVersion();
    if (behind) {
      merged.setTable(known.getTable());
    }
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
    Map<String, NodeAddress> nodes = new LinkedHashMap<>();
    (behind ? known : heard).getNodesList().forEach(node -> nodes.put(node.getName(), node));
    for (NodeAddress other : (behind ? heard : known).getNodesList()) {
      if (behind || nodes.containsKey(other.getName())) {
        nodes.merge(
            other.getName(),
            other,
            (first, next) -> next.getVersion() > first.getVersion() ? next : first);
      }
    }
    return merged.clearNodes().addAllNodes(nodes.values()).build();
  }
}
