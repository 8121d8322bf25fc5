package dev.cenotaph.store.api;

import dev.cenotaph.participant.Settings;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps part of each gate's memory from any one token, however many streams it opens. */
final class WriteShares {
  static final long BYTES = Settings.DEFAULT.memoryBytes() * 7 / 8;

  private record Key(String token, int shard) {}

  /** What one token's streams have in flight for one shard. */
  static final class Share {
    private final AtomicLong held = new AtomicLong();

    /** An empty share takes a batch of any size, which could otherwise never pass. */
    boolean take(long bytes) {
      long before = held.getAndAdd(bytes);
      if (before > 0 && before + bytes > BYTES) {
        release(bytes);
        return false;
      }
      return true;
    }

    void release(long bytes) {
      held.addAndGet(-bytes);
    }
  }

  /** Bounded by the limits on tokens and shards. */
  private final Map<Key, Share> shares = new ConcurrentHashMap<>();

  Share of(String token, int shard) {
    return shares.computeIfAbsent(new Key(token, shard), key -> new Share());
  }
}
