package dev.cenotaph.store.api;

import com.google.common.collect.Maps;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.ShardWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link ShardWriter} that one stream keeps for each shard, from its first write to that. */
final class StreamWriters {
  private final Router router;
  private final Map<Integer, ShardWriter> byShard = new ConcurrentHashMap<>();

  StreamWriters(Router router) {
    this.router = router;
  }

  /** The writes by shard. A copy turns away any write that is not its own. */
  Map<Integer, Batch> route(Batch writes) {
    if (!router.needsShard()) {
      return Map.of(router.onlyShard(), writes);
    }
    ShardMap map = router.shardMap();
    Map<Integer, BitSet> groups = new HashMap<>();
    for (int i = 0; i < writes.size(); i++) {
      groups.computeIfAbsent(writes.shard(i, map), shard -> new BitSet()).set(i);
    }
    return Maps.transformValues(groups, writes::only);
  }

  /** Lets the stream go on with new writers, since its client is to send nothing again. */
  void renew() {
    byShard.clear();
  }

  ShardWriter writer(int shard) {
    return byShard.computeIfAbsent(shard, router::writer);
  }
}
