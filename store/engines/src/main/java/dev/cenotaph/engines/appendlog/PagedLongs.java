package dev.cenotaph.engines.appendlog;

import java.util.Arrays;

/**
 * An array that grows a page at a time, since copying a large one would stall the engine loop. One
 * thread writes. Another may read an element once it has synchronized with that write.
 */
final class PagedLongs {
  private static final int PAGE_BITS = 15;
  private static final int PAGE_LONGS = 1 << PAGE_BITS;

  private volatile long[][] pages = new long[0][];
  private int length;

  /** Adds zeros, and returns the index of the first. */
  int grow(int count) {
    length += count;
    while (pages.length * PAGE_LONGS < length) {
      addPage();
    }
    return length - count;
  }

  private void addPage() {
    long[][] more = Arrays.copyOf(pages, pages.length + 1);
    more[more.length - 1] = new long[PAGE_LONGS];
    pages = more;
  }

  int length() {
    return length;
  }

  long get(int i) {
    return pages[i >>> PAGE_BITS][i & (PAGE_LONGS - 1)];
  }

  void set(int i, long value) {
    pages[i >>> PAGE_BITS][i & (PAGE_LONGS - 1)] = value;
  }
}
