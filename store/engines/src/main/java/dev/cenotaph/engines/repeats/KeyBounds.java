package dev.cenotaph.engines.repeats;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Which idempotency keys a shard remembers.
 *
 * @param least this many of the newest, whatever their age
 * @param kept all that are younger than this
 * @param most with this many that it must remember, it takes no more. It falls if the node is given
 *     more shards.
 */
public record KeyBounds(int least, Duration kept, IntSupplier most, Ticker clock) {
  private static final int LEAST = 250_000;
  private static final int BLOCK_KEYS = LEAST / RecentKeys.FULL_BLOCKS;
  private static final int HEAP_BYTES_PER_KEY = 2048;

  /** All of a node's tables together take at most one part in this many of its heap. */
  private static final int HEAP_PARTS = 3;

  /** A primary has one table of what it has applied, and one of what it has logged. */
  private static final int TABLES_PER_SHARD = 2;

  public KeyBounds(int least, Duration kept, int most, Ticker clock) {
    this(least, kept, () -> most, clock);
  }

  /** For one of the shards of a node with this much heap. */
  static KeyBounds forHeap(long bytes, IntSupplier shards, Ticker clock) {
    // There is one block more than the room, since a block is as young as its last key.
    long wanted =
        Longs.constrainToRange(bytes / HEAP_BYTES_PER_KEY, 500_000, 2_000_000) + BLOCK_KEYS;
    IntSupplier most =
        () -> {
          long share = bytes / HEAP_PARTS / TABLES_PER_SHARD / Math.max(1, shards.getAsInt());
          long closedBlocks = Math.max(1, share / KeyBlock.MAX_BYTES - 1);
          return (int) Math.min(wanted, closedBlocks * BLOCK_KEYS);
        };
    return new KeyBounds(LEAST, Duration.ofMinutes(2), most, clock);
  }

  /** The newest keys only, however young the others are. */
  public static KeyBounds newest(int keys) {
    return new KeyBounds(keys, Duration.ZERO, keys, Ticker.systemTicker());
  }
}
