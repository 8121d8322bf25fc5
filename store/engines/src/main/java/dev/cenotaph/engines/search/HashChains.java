package dev.cenotaph.engines.search;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A chained hash table that finds a buffer's documents by the hash of a name, newest first. Adding
 * one compares nothing, so the processor never waits for its cache misses.
 */
final class HashChains {
  static final int NONE = -1;

  /** One more than the newest document of each bucket. */
  private int[] heads = new int[16];

  /**
   * For each document, its hash in the high bits and the previous document of its bucket in the low
   * bits.
   */
  private long[] links = new long[heads.length];

  private int size;

  static int hash(BytesRef name) {
    return StringHelper.murmurhash3_x86_32(name, StringHelper.GOOD_FAST_HASH_SEED);
  }

  /** Adds the next document. */
  void add(int hash) {
    if (size == links.length) {
      heads = new int[4 * size];
      links = Arrays.copyOf(links, heads.length);
      for (int doc = 0; doc < size; doc++) {
        link(doc, hashOf(doc));
      }
    }
    link(size++, hash);
  }

  void clear() {
    Arrays.fill(heads, 0);
    size = 0;
  }

  int newest(int hash) {
    return atOrBefore(heads[hash & (heads.length - 1)] - 1, hash);
  }

  /** The document before this one that has its hash. */
  int before(int doc) {
    return atOrBefore((int) links[doc], hashOf(doc));
  }

  private void link(int doc, int hash) {
    int bucket = hash & (heads.length - 1);
    links[doc] = (long) hash << Integer.SIZE | Integer.toUnsignedLong(heads[bucket] - 1);
    heads[bucket] = doc + 1;
  }

  private int atOrBefore(int doc, int hash) {
    while (doc != NONE && hashOf(doc) != hash) {
      doc = (int) links[doc];
    }
    return doc;
  }

  private int hashOf(int doc) {
    return (int) (links[doc] >>> Integer.SIZE);
  }
}
