package dev.cenotaph.engines.appendlog;

import java.io.IOException;
import java.util.Arrays;

/**
 * The key index of the segment that is being written: chains of entries, newest first. The table
 * never grows and an entry never changes, so a reader follows a chain without holding up the
 * writer.
 */
final class MemoryKeyIndex implements KeyIndex {
  /** Chains average four entries in the fullest segment. */
  private static final int CHAINS = 1 << 19;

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
      handles[i] = (long) hashIn(entries.get(2 * i)) << Integer.SIZE | (Integer.MAX_VALUE - i);
    }
    Arrays.sort(handles);
    return handles;
  }

  static int hashIn(long entryOrHandle) {
    return (int) (entryOrHandle >> Integer.SIZE);
  }

  long placeOf(long handle) {
    return entries.get(2 * (Integer.MAX_VALUE - (int) handle) + 1);
  }

  private int size() {
    return entries.length() / 2;
  }

  private synchronized int newestOf(int hash) {
    return newest.length == 0 ? 0 : newest[hash & (CHAINS - 1)];
  }
}
