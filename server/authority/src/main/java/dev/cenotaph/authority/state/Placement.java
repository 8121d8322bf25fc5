package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.protocol.config.StoreSpec;

/**
 * Spells out where a store's copies are. The places are logged with the command, so that a replay
 * does not depend on how its release would place them.
 */
public final class Placement {
  private Placement() {}

  public static Register.Builder of(StoreSpec store) {
    Register.Builder request =
        Register.newBuilder().setStore(store.name()).setShards(store.shards());
    for (int shard = 0; shard < store.shards(); shard++) {
      for (int node : store.nodesOf(shard)) {
        request.addPlacesBuilder().setShard(shard).setNode(node);
      }
    }
    return request;
  }
}
