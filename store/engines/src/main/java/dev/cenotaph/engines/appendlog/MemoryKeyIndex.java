package dev.cenotaph.engines.appendlog;

import java.io.IOException;

/**
 * The key index of the segment that is being written: chains of entries, newest first. The table
 * never grows and an entry never changes, so a reader follows a chain without holding up the
 * writer.
 */
final class MemoryKeyIndex implements KeyIndex {
  /** Chains average four entries in the fullest segment. */
  private static final int CHAINS = 1 << 19;

  private static final int DIGIT_BITS = 11;

  /** The number of each chain's newest entry, counted from 1. Allocated when first needed. */
  private int[] newest = {};

  /** Two longs each: the hash above the number of the chain's previous entry, and the place. */
  private final PagedLongs entries = new PagedLongs();

  private int linked;

  /** The record can be found after the next {@link #settle}. One thread may call. */
  void add(int hash, long place) {
    int at = entries.grow(2);
    entries.set(at, (long) hash << Integer.SIZE);
    entries.set(at + 1, place);
  }

  /** Linking several entries at once lets their cache misses overlap. */
  synchronized void settle() {
    if (linked < size() && newest.length == 0) {
      newest = new int[CHAINS];
    }
    for (; linked < size(); linked++) {
      long entry = entries.get(2 * linked);
      int chain = hashIn(entry) & (CHAINS - 1);
      entries.set(2 * linked, entry | newest[chain]);
      newest[chain] = linked + 1;
    }
  }

  @Override
  public void visit(int hash, Visitor visitor) throws IOException {
    for (int number = newestOf(hash); number != 0; ) {
      long entry = entries.get(2 * number - 2);
      if (hashIn(entry) == hash && !visitor.visit(entries.get(2 * number - 1))) {
        return;
      }
      number = (int) entry;
    }
  }

  /** Handles of all entries, by hash and then newest first. Only once adding has ended. */
  long[] sorted() {
    long[] handles = new long[size()];
    for (int i = 0; i < handles.length; i++) {
      handles[handles.length - 1 - i] = (long) hashIn(entries.get(2 * i)) << Integer.SIZE | i;
    }
    // A radix sort takes a fifth of the time of Arrays.sort, and keeps equal hashes in order.
    long[] other = new long[handles.length];
    sortByDigit(handles, other, 0);
    sortByDigit(other, handles, DIGIT_BITS);
    sortByDigit(handles, other, 2 * DIGIT_BITS);
    return other;
  }

  private static void sortByDigit(long[] handles, long[] into, int shift) {
    int[] next = new int[(1 << DIGIT_BITS) + 1];
    for (long handle : handles) {
      next[digit(handle, shift) + 1]++;
    }
    for (int digit = 1; digit < next.length; digit++) {
      next[digit] += next[digit - 1];
    }
    for (long handle : handles) {
      into[next[digit(handle, shift)]++] = handle;
    }
  }

  /** Hashes are signed, so the top bit is flipped. */
  private static int digit(long handle, int shift) {
    return (hashIn(handle) ^ Integer.MIN_VALUE) >>> shift & ((1 << DIGIT_BITS) - 1);
  }

  static int hashIn(long entryOrHandle) {
    return (int) (entryOrHandle >> Integer.SIZE);
  }

  long placeOf(long handle) {
    return entries.get(2 * (int) handle + 1);
  }

  private int size() {
    return entries.length() / 2;
  }

  private synchronized int newestOf(int hash) {
    return newest.length == 0 ? 0 : newest[hash & (CHAINS - 1)];
  }
}
