package dev.cenotaph.engines;

import java.nio.LongBuffer;

/**
 * A Bloom filter over a buffer that may be mapped, which Guava's cannot be. All of a hash's bits
 * lie in one block of four words, so a probe costs one cache miss.
 */
public final class HashFilter {
  private static final int BITS_PER_HASH = 20;
  private static final int BLOCK_WORDS = 4;
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final LongBuffer words;

  public HashFilter(LongBuffer words) {
    this.words = words;
  }

  public static int wordsFor(long hashes) {
    return BLOCK_WORDS * (int) (1 + hashes * BITS_PER_HASH / (BLOCK_WORDS * Long.SIZE));
  }

  public void add(long hash) {
    int block = block(hash);
    for (int i = 0; i < BLOCK_WORDS; i++) {
      words.put(block + i, words.get(block + i) | bits(hash, i));
    }
  }

  public boolean mayHold(long hash) {
    int block = block(hash);
    long missing = 0;
    for (int i = 0; i < BLOCK_WORDS; i++) {
      missing |= bits(hash, i) & ~words.get(block + i);
    }
    return missing == 0;
  }

  /** Spreads hashes evenly over the numbers below a count. */
  public static int spread(long hash, int count) {
    return (int) (((hash >>> Integer.SIZE) * count) >>> Integer.SIZE);
  }

  private int block(long hash) {
    return BLOCK_WORDS * spread(hash, words.limit() / BLOCK_WORDS);
  }

  /** Two bits of a word. A shift uses only the low six bits of its distance. */
  private static long bits(long hash, int word) {
    int choice = (int) ((hash * ODD_MULTIPLIER) >>> (16 + 12 * word));
    return 1L << choice | 1L << (choice >>> 6);
  }
}
