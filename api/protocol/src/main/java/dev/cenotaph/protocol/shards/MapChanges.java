package dev.cenotaph.protocol.shards;

import dev.cenotaph.protocol.v1.ChangedShards;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import java.util.Optional;

/**
 * The short form of a store's map, for a watcher that has an earlier one. When a node dies, each of
 * its shards changes two or three times, and every app and node is told each time.
 */
public final class MapChanges {
  private MapChanges() {}

  /** Empty if anything but the states of its shards differs. */
  public static Optional<ChangedShards> between(StoreShards before, StoreShards now) {
    if (before.getShardsCount() != now.getShardsCount() || !rest(before).equals(rest(now))) {
      return Optional.empty();
    }
    ChangedShards.Builder changed = ChangedShards.newBuilder().setStore(now.getStore());
    for (int shard = 0; shard < now.getShardsCount(); shard++) {
      if (!now.getShards(shard).equals(before.getShards(shard))) {
        changed.putShards(shard, now.getShards(shard));
      }
    }
    return Optional.of(changed.build());
  }

  /** Undoes {@link #between}. */
  static StoreShards apply(StoreShards before, ChangedShards changed) {
    StoreShards.Builder now = before.toBuilder();
    changed
        .getShardsMap()
        .forEach((Integer shard, ShardState state) -> now.setShards(shard, state));
    return now.build();
  }

  private static StoreShards rest(StoreShards map) {
    return map.toBuilder().clearShards().build();
  }
}
