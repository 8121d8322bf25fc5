package dev.cenotaph.core;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter that tells most subjects with no fence by reading one word, with no lock. The
 * index's tables take five reads, and a node that shares its cores finds none of them in the cache.
 * One thread adds; any may ask.
 *
 * <p>It never grows, because only a small filter stays in the cache. Once it is too full to help,
 * it sends every look-up on to the tables.
 */
final class FenceFilter {
  private static final int WORD_BITS = 15;

  /** With this many entries, half of all other hashes pass. */
  private static final int MOST_ENTRIES = 1 << 20;

  private final AtomicLongArray words = new AtomicLongArray(1 << WORD_BITS);
  private int entries;
  private volatile boolean passesAll;

  /** Only the upper half of the hash counts, so an entry of a {@link FenceTable} will do. */
  void add(long hash) {
    if (entries == MOST_ENTRIES) {
      passAll();
    } else {
      entries++;
      words.setRelease(word(hash), words.getPlain(word(hash)) | bits(hash));
    }
  }

  void passAll() {
    passesAll = true;
  }

  boolean passesAll() {
    return passesAll;
  }

  boolean mayHold(long hash) {
    return passesAll || (~words.get(word(hash)) & bits(hash)) == 0;
  }

  private static int word(long hash) {
    return (int) (hash >>> (Long.SIZE - WORD_BITS));
  }

  private static long bits(long hash) {
    return (1L << (hash >>> 32)) | (1L << (hash >>> 38)) | (1L << (hash >>> 44));
  }
}
