package dev.cenotaph.participant;

import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.Objects;

/** Which node this is: shard number {@code shard} of a store that is sharded by subject. */
public record Identity(String clusterId, StoreSpec store, int shard) {
  public static Identity of(NodeConfig config) {
    String store = Objects.requireNonNull(config.self().store(), "Not a store node");
    return new Identity(
        config.cluster().id(), config.cluster().store(store), config.self().shard());
  }

  public String node() {
    return store.nodeName(shard);
  }

  public boolean owns(String subject) {
    return Ids.shard(subject, store.shards()) == shard;
  }
}
