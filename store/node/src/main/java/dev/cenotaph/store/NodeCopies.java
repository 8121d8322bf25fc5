package dev.cenotaph.store;

import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's copies, as its APIs see them. Copies come and go. Any thread may call. */
public interface NodeCopies {
  /** Its number of copies may be out of date. */
  StoreSpec spec();

  /** Whether the store's shards are known to have several copies, or to move. */
  boolean replicated();

  /** Whether the authority has yet to say where the store's shards are. */
  boolean awaitsMap();

  /** See {@link dev.cenotaph.store.data.Peers#shardMap}. */
  ShardMap shardMap();

  /** Whether a split may have made shards of which the node has yet to hear. */
  boolean mayLackShards();

  @Nullable Store copy(int shard);

  /** In shard order. A node that is new or drained has none. */
  List<Store> copies();

  String name();

  /** The shard's primary, as far as this node knows, unless that is this node. */
  @Nullable NodeSpec primaryOf(int shard);
}
