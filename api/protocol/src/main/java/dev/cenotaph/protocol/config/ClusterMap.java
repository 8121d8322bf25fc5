package dev.cenotaph.protocol.config;

import java.util.List;

/** The stores and nodes of a cluster. It holds no secret. A store's nodes are listed by number. */
public record ClusterMap(String id, List<StoreSpec> stores, List<NodeSpec> nodes) {
  public List<NodeSpec> authority() {
    return nodes.stream().filter(node -> node.store() == null).toList();
  }

  public List<NodeSpec> hubs() {
    return nodesOf(Hubs.LABEL);
  }

  /** A store's nodes by number, with no standby. */
  public List<NodeSpec> nodesOf(String store) {
    return nodes.stream().filter(node -> store.equals(node.store()) && !node.standby()).toList();
  }

  /**
   * Where to look for a shard without the authority: on the nodes that were laid out with it or
   * with the shard that it was split from, beginning with the one that first leads it, or on any
   * node once the store's have changed.
   */
  public List<NodeSpec> copiesOf(String store, int shard) {
    StoreSpec spec = store(store);
    return spec.roster() != null
        ? nodesOf(store)
        : spec.nodesOf(shard % spec.shards()).stream()
            .map(number -> node(spec.nodeName(number)))
            .toList();
  }

  /** The node, and then its standby if it has one. */
  public List<NodeSpec> processesOf(String node) {
    return nodes.stream().filter(process -> process.identity().equals(node)).toList();
  }

  public StoreSpec store(String name) {
    return stores.stream()
        .filter(store -> store.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No store is named " + name));
  }

  public NodeSpec node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No node is named " + name));
  }
}
