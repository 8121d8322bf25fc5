package dev.cenotaph.store.api;

import dev.cenotaph.store.Outcomes;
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
   * A batch that should all be of one shard is routed whole, so that no subject is hashed twice.
   * The copy turns away any write that is not its own.
   */
  void write(List<Write> writes, boolean oneShard, Outcomes outcomes) {
    if (oneShard) {
      writer(router.shardOf(writes.get(0).subject())).write(writes, outcomes);
    } else if (!router.needsShard()) {
      writer(router.node().copies().get(0).shard()).write(writes, outcomes);
    } else {
      Map<Integer, List<Write>> groups = new HashMap<>();
      for (Write write : writes) {
        groups.computeIfAbsent(router.shardOf(write.subject()), s -> new ArrayList<>()).add(write);
      }
      groups.forEach((shard, group) -> writer(shard).write(group, outcomes));
    }
  }

  /** Lets the stream go on with new writers, since its client is to send nothing again. */
  void renew() {
    byShard.clear();
  }

  private ShardWriter writer(int shard) {
    return byShard.computeIfAbsent(shard, router::writer);
  }
}
