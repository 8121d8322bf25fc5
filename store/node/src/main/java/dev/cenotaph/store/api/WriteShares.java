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
    private final OverloadWindow overload = new OverloadWindow(System.nanoTime());
    private long total;
    private int busyStreams;

    /** Those of the busy streams whose callers have an excess. */
    private int excessStreams;
  }

  private static final class Held {
    private long bytes;
  }

  /** What one stream has in flight for one shard. */
  static final class Share {
    private final Pool pool;
    private final Held token;
    private long bytes;
    private boolean excess;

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

    /** Takes the caller's word on whether it sends more than the shard can take. */
    void excess(boolean now) {
      synchronized (pool) {
        count(-1);
        excess = now;
        count(1);
      }
    }

    /** Gives back what writes held that are now stored. */
    void accepted(long fewer) {
      synchronized (pool) {
        pool.overload.accepted(fewer, pool.total, pool.excessStreams > 0, System.nanoTime());
        release(fewer);
      }
    }

    /** Gives back up to so much. */
    void release(long fewer) {
      synchronized (pool) {
        add(-Math.min(fewer, bytes));
      }
    }

    /**
     * The shard's streams that have writes in flight get equal parts, and those with an excess
     * share less.
     */
    long windowBytes() {
      synchronized (pool) {
        int idle = bytes == 0 ? 1 : 0;
        long part = WINDOWS_BYTES / (pool.busyStreams + idle);
        return excess ? Math.min(part, pool.overload.bytes() / (pool.excessStreams + idle)) : part;
      }
    }

    private void add(long change) {
      count(-1);
      bytes += change;
      count(1);
      token.bytes += change;
      pool.total += change;
    }

    private void count(int sign) {
      int busy = sign * Long.signum(bytes);
      pool.busyStreams += busy;
      pool.excessStreams += excess ? busy : 0;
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
