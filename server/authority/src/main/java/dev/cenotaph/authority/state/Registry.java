package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.protocol.ShardMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every store ever registered, in that order, and the numbers of their nodes. Immutable. */
final class Registry {
  /** A node's place in the registry. */
  record Member(int number, Registration store) {
    String name() {
      return nodeName(store, number - store.getFirstNode());
    }
  }

  private final List<Registration> stores;
  private final Map<String, Registration> byName = new LinkedHashMap<>();
  private final Map<String, Member> members = new HashMap<>();

  Registry(List<Registration> stores) {
    this.stores = List.copyOf(stores);
    for (Registration store : stores) {
      byName.put(store.getStore(), store);
      for (int shard = 0; shard < store.getShards(); shard++) {
        members.put(nodeName(store, shard), new Member(store.getFirstNode() + shard, store));
      }
    }
  }

  static String nodeName(Registration store, int shard) {
    return store.getStore() + "-" + shard;
  }

  static ShardMap shardMap(Registration store) {
    return new ShardMap(store.getShards());
  }

  /**
   * Whether a node's number of shards differs from its store's. Such a node would skip some of its
   * own subjects as belonging to other shards, and still confirm them. Old entries of the Raft log
   * give 0 for the number.
   */
  static boolean disagrees(Registration store, int nodesShards) {
    return nodesShards != 0 && nodesShards != store.getShards();
  }

  /** The node of a store that owns a subject. */
  static Member owner(Registration store, String subject) {
    return new Member(store.getFirstNode() + shardMap(store).shardOf(subject), store);
  }

  List<Registration> stores() {
    return stores;
  }

  /** Those that are not retired. */
  Stream<Registration> active() {
    return stores.stream().filter(store -> !store.hasRetired());
  }

  @Nullable Registration store(String name) {
    return byName.get(name);
  }

  @Nullable Member member(String node) {
    return members.get(node);
  }

  /** The registry with one more store, or with a store's entry replaced. */
  Registry with(Registration store) {
    Map<String, Registration> changed = new LinkedHashMap<>(byName);
    changed.put(store.getStore(), store);
    return new Registry(List.copyOf(changed.values()));
  }
}
