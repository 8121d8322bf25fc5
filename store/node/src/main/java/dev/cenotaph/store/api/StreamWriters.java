package dev.cenotaph.store.api;

import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link ShardWriter} that one stream keeps for each shard, from its first write to that. */
final class StreamWriters {
  private final Router router;
  private final Map<Integer, ShardWriter> byShard = new ConcurrentHashMap<>();

  StreamWriters(Router router) {
    this.router = router;
  }

  /**
   * The writes by shard. A batch that should all be of one shard is routed whole, so that no
   * subject is hashed twice. The copy turns away any write that is not its own.
   */
  Map<Integer, List<Write>> route(List<Write> writes, boolean oneShard) {
    if (oneShard) {
      return Map.of(router.shardOf(writes.get(0).subject()), writes);
    }
    if (!router.needsShard()) {
      return Map.of(router.node().copies().get(0).shard(), writes);
    }
    Map<Integer, List<Write>> groups = new HashMap<>();
    for (Write write : writes) {
      groups.computeIfAbsent(router.shardOf(write.subject()), s -> new ArrayList<>()).add(write);
    }
    return groups;
  }

  /** Lets the stream go on with new writers, since its client is to send nothing again. */
  void renew() {
    byShard.clear();
  }

  ShardWriter writer(int shard) {
    return byShard.computeIfAbsent(shard, router::writer);
  }
}
