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

  static final KeyBounds DEFAULT =
      new KeyBounds(
          250_000,
          Duration.ofMinutes(2),
          (int)
              Longs.constrainToRange(
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KEY, 500_000, 2_000_000),
          Ticker.systemTicker());

  /** The newest keys only, however young the others are. */
  public static KeyBounds newest(int keys) {
    return new KeyBounds(keys, Duration.ZERO, keys, Ticker.systemTicker());
  }
}
