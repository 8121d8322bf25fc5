package dev.cenotaph.participant;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.Objects;

/** Which node this is: shard number {@code shard} of a store that is sharded by subject. */
public record Identity(String clusterId, StoreSpec store, int shard) {
  /** Throws {@link IllegalArgumentException} if the node's name and shard disagree. */
  public static Identity of(NodeConfig config) {
    String store = Objects.requireNonNull(config.self().store(), "Not a store node");
    StoreSpec spec = config.cluster().store(store);
    int shard = config.self().shard();
    checkArgument(
        shard >= 0
            && shard < spec.shards()
            && spec.nodeName(shard).equals(config.self().identity()),
        "The configuration makes node %s shard %s of %s, which has %s. A node's shard is the"
            + " number that ends its name, and must be below the store's number of shards",
        config.name(),
        shard,
        store,
        spec.shards());
    return new Identity(config.cluster().id(), spec, shard);
  }

  public String node() {
    return store.nodeName(shard);
  }

  public boolean owns(String subject) {
    return store.shardMap().shardOf(subject) == shard;
  }
}
