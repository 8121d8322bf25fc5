package dev.cenotaph.authority.state;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.Fence;
import java.util.List;

/**
 * Counts the fence log entries that each node of a store has yet to confirm. A shard confirms other
 * shards' entries lazily, so the newest of those are left out. Older ones are counted, which bounds
 * how much of the log is read.
 */
final class Backlogs {
  private static final long NEWEST_READ = 32_768;

  private Backlogs() {}

  /** In shard order, as {@code shards} is, for a log that ends at {@code end}. */
  static long[] of(ShardMap map, List<NodeState> shards, FenceLog log, long end) {
    List<Positions> confirmed = shards.stream().map(NodeState::confirmed).toList();
    long settled = confirmed.stream().mapToLong(Positions::watermark).min().orElse(end);
    long unread = shards.size() == 1 ? end : Math.min(end, Math.max(settled, end - NEWEST_READ));
    long[] owed = new long[shards.size()];
    long position = unread;
    for (Fence fence : log.read(unread + 1, end)) {
      int owner = map.shardOf(fence.getSubject());
      owed[owner] += shards.get(owner).progress().contains(++position) ? 0 : 1;
    }
    for (int shard = 0; shard < owed.length; shard++) {
      Positions progress = shards.get(shard).progress();
      Positions withdrawn = progress.minus(confirmed.get(shard));
      owed[shard] += Positions.range(1, unread).minus(progress).size() + withdrawn.size();
    }
    return owed;
  }
}
