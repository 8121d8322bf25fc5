package dev.cenotaph.engines.repeats;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * Which idempotency keys a shard remembers.
 *
 * @param least this many of the newest, whatever their age
 * @param kept all that are younger than this
 * @param most with this many young ones, it takes no more
 */
public record KeyBounds(int least, Duration kept, int most, Ticker clock) {
  /** A key takes about 85 bytes, and a primary has two tables. */
  private static final int HEAP_BYTES_PER_KEY = 2048;

  private static final int LEAST = 250_000;

  static final KeyBounds DEFAULT = forHeap(Runtime.getRuntime().maxMemory(), Ticker.systemTicker());

  /** There is one block more than the room, since a block is as young as its last key. */
  static KeyBounds forHeap(long bytes, Ticker clock) {
    int room = (int) Longs.constrainToRange(bytes / HEAP_BYTES_PER_KEY, 500_000, 2_000_000);
    return new KeyBounds(
        LEAST, Duration.ofMinutes(2), room + LEAST / RecentKeys.FULL_BLOCKS, clock);
  }

  /** The newest keys only, however young the others are. */
  public static KeyBounds newest(int keys) {
    return new KeyBounds(keys, Duration.ZERO, keys, Ticker.systemTicker());
  }
}
