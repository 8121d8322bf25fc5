package dev.cenotaph.participant;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Incarnation;
import java.util.Objects;

/**
 * Which copy this is: the one of shard number {@code shard} that the named node holds.
 *
 * @param heldModulus the store's number of shards when the copy's data last held only its own
 *     shard's subjects. Both halves of a split begin with the number from before it.
 */
public record Identity(String clusterId, StoreSpec store, int shard, String node, int heldModulus) {
  /** A copy in a store that has the shards of its spec. */
  public Identity(String clusterId, StoreSpec store, int shard, String node) {
    this(clusterId, store, shard, node, store.shards());
  }

  /** The copy on the node whose number is the shard's. */
  public Identity(String clusterId, StoreSpec store, int shard) {
    this(clusterId, store, shard, store.nodeName(shard));
  }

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

  /** How the copy names itself to the authority, less the numbers that a start gives it. */
  public Incarnation.Builder incarnation() {
    return Incarnation.newBuilder().setNode(node).setShard(shard);
  }

  /** Whether the node's number is the shard's. Such a copy keeps its files under plain names. */
  public boolean atHome() {
    return node.equals(store.nodeName(shard));
  }

  /** Whether the copy may have rows of the subject. It confirms other erasures without a sweep. */
  public boolean owns(String subject) {
    return new ShardMap(heldModulus).shardOf(subject) == shard % heldModulus;
  }

  /** The same copy, on data that holds the subjects of another modulus. */
  public Identity holding(int modulus) {
    return new Identity(clusterId, store, shard, node, modulus);
  }
}
