package dev.cenotaph.store.api;

import dev.cenotaph.participant.Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps part of each gate's memory free, however many streams and tokens want it. Together they may
 * hold seven eighths. Beyond that a token may hold half of what the others leave.
 *
 * <p>A client that keeps to its stream's <i>window</i> meets neither limit, unless the node has
 * stalled since it named that window.
 */
final class WriteShares {
  private static final long MEMORY_BYTES = Settings.DEFAULT.memoryBytes();
  static final long BYTES = MEMORY_BYTES * 7 / 8;

  /** With each stream's last batch and the gate's backlog, this still leaves room for reads. */
  private static final long WINDOWS_BYTES = MEMORY_BYTES / 3;

  /** What the tokens have in flight for one shard. */
  private static final class Pool {
    private final Map<String, Held> byToken = new HashMap<>();
    private long total;
    private int busyStreams;
  }

  private static final class Held {
    private long bytes;
  }

  /** What one stream has in flight for one shard. */
  static final class Share {
    private final Pool pool;
    private final Held token;
    private long bytes;

    private Share(Pool pool, Held token) {
      this.pool = pool;
      this.token = token;
    }

    boolean take(long more) {
      synchronized (pool) {
        long others = pool.total - token.bytes;
        if (token.bytes + more > Math.max(BYTES - others, (MEMORY_BYTES - others) / 2)) {
          return false;
        }
        add(more);
        return true;
      }
    }

    /** Gives back up to so much. */
    void release(long fewer) {
      synchronized (pool) {
        add(-Math.min(fewer, bytes));
      }
    }

    /** The shard's streams that have writes in flight get equal parts. */
    long windowBytes() {
      synchronized (pool) {
        return WINDOWS_BYTES / (pool.busyStreams + (bytes == 0 ? 1 : 0));
      }
    }

    private void add(long change) {
      pool.busyStreams += Long.signum(bytes + change) - Long.signum(bytes);
      bytes += change;
      token.bytes += change;
      pool.total += change;
    }
  }

  /** Bounded by the limits on tokens and shards. */
  private final Map<Integer, Pool> pools = new ConcurrentHashMap<>();

  Share open(String token, int shard) {
    Pool pool = pools.computeIfAbsent(shard, first -> new Pool());
    synchronized (pool) {
      return new Share(pool, pool.byToken.computeIfAbsent(token, first -> new Held()));
    }
  }
}
