package dev.cenotaph.engines.appendlog;

import java.util.Arrays;

/**
 * An array that grows a page at a time, since copying a large one would stall the engine loop. One
 * thread writes. Another may read an element once it has synchronized with that write.
 */
final class PagedLongs {
  /** A page just fills one of G1's smallest regions, so no collection copies it. */
  private static final int PAGE_LONGS = (1 << 17) - 8;

  private volatile long[][] pages = new long[0][];
  private int length;

  /** Adds zeros, and returns the index of the first. */
  int grow(int count) {
    length += count;
    while (pages.length * PAGE_LONGS < length) {
      long[][] more = Arrays.copyOf(pages, pages.length + 1);
      more[more.length - 1] = new long[PAGE_LONGS];
      pages = more;
    }
    return length - count;
  }

  int length() {
    return length;
  }

  long get(int i) {
    return pages[i / PAGE_LONGS][i % PAGE_LONGS];
  }

  void set(int i, long value) {
    pages[i / PAGE_LONGS][i % PAGE_LONGS] = value;
  }
}
