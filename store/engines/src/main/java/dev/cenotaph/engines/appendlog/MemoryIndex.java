package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.protocol.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The index of the segment that is being written. It is a few flat arrays, because an object or two
 * for each subject would have to be copied by every young collection.
 */
final class MemoryIndex implements Index {
  /** For a row that is the only one of a subject with the longest id. */
  static final int MOST_BYTES_PER_ROW = 80 + 2 * Ids.MAX_LENGTH;

  // The words of a run, which takes half a cache line of the array.
  private static final int HASH = 0;
  private static final int GENERATION = 1;

  /** Where the subject's name is (32 bits), one more than its earlier run (24), and its length. */
  private static final int SUBJECT = 2;

  /** Where the run's places are (32 bits), and how many. */
  private static final int PLACES = 3;

  private static final int RUN_LONGS = 4;

  private static final int NONE = -1;
  private static final int ENTRIES_AT_ONCE = 64;

  /** Open addressing. A slot holds half the hash and one more than the subject's latest run. */
  private long[] slots = new long[64];

  private final PagedLongs runs = new PagedLongs();
  private byte[] names = new byte[0];
  private int namesEnd;

  /** Each run's places lie together. A full run moves to the end, into twice the room. */
  private final PagedLongs places = new PagedLongs();

  private final PagedLongs marks = new PagedLongs();

  private final MemoryKeyIndex keys = new MemoryKeyIndex();

  private final Entry[] pending =
      Stream.generate(Entry::new).limit(ENTRIES_AT_ONCE).toArray(Entry[]::new);
  private int pendingCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private long touched;

  /** A record that waits to be inserted. */
  private static final class Entry {
    final byte[] subject = new byte[Ids.MAX_LENGTH];
    int subjectLength;
    long hash;
    int keyHash;
    long generation;
    long offset;
    long place;

    /** The run that is most likely to be its subject's. */
    int likelyRun;
  }

  /** The record can be found after the next {@link #settle}. One thread may call. */
  void add(PackedPut put, long place) {
    Entry entry = pending[pendingCount++];
    System.arraycopy(put.bytes, put.subjectAt, entry.subject, 0, put.subjectLength);
    entry.subjectLength = put.subjectLength;
    entry.hash = Index.hash(put.bytes, put.subjectAt, put.subjectLength);
    entry.keyHash = KeyIndex.hash(entry.hash, put);
    entry.generation = put.generation;
    entry.offset = put.offset;
    entry.place = place;
    if (pendingCount == ENTRIES_AT_ONCE) {
      settle();
    }
  }

  synchronized void settle() {
    touched = prefetch();
    for (int i = 0; i < pendingCount; i++) {
      insert(pending[i]);
    }
    pendingCount = 0;
    keys.settle();
  }

  /** About how much heap it takes. Only for the thread that adds. */
  long heapBytes() {
    long words = (long) slots.length + runs.length() + places.length() + marks.length();
    return Long.BYTES * words + names.length;
  }

  MemoryKeyIndex keys() {
    return keys;
  }

  /**
   * Loads the memory that the pending inserts will touch. An insert misses the processor's cache at
   * the slot, at the run, and at the name and the places. Doing each step for all inserts together
   * lets their misses overlap.
   */
  private long prefetch() {
    if (runCount() == 0) {
      return 0;
    }
    // A branch on what was loaded would wait for it, so a new subject reads run 0 instead.
    for (int i = 0; i < pendingCount; i++) {
      Entry entry = pending[i];
      int slot = (int) entry.hash & (slots.length - 1);
      long difference = slots[slot] >>> Integer.SIZE ^ (entry.hash & 0xffff_ffffL);
      entry.likelyRun = Math.max(0, runIn(slot)) & (int) ((difference - 1) >> (Long.SIZE - 1));
    }
    long sum = 0;
    for (int i = 0; i < pendingCount; i++) {
      sum += field(pending[i].likelyRun, GENERATION) + field(pending[i].likelyRun, PLACES);
    }
    for (int i = 0; i < pendingCount; i++) {
      int run = pending[i].likelyRun;
      long where = field(run, PLACES);
      sum += names[high(field(run, SUBJECT))] + places.get(high(where) + (int) where - 1);
    }
    return sum;
  }

  private void insert(Entry entry) {
    if (2 * runCount() >= slots.length) {
      doubleSlots();
    }
    long hash = entry.hash;
    long place = entry.place;
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !(tagged(slot, hash) && named(runIn(slot), entry))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    int run = runIn(slot);
    if (run == NONE || field(run, GENERATION) != entry.generation) {
      run = startRun(entry, run);
      slots[slot] = hash << Integer.SIZE | (run + 1);
    }
    if (extend(run, place) > KeyIndex.UNINDEXED_PER_RUN) {
      keys.add(entry.keyHash, place);
    }
    if (Place.ordinal(place) % ROWS_PER_MARK == 0) {
      int at = marks.grow(2);
      marks.set(at, entry.offset);
      marks.set(at + 1, place);
    }
  }

  @Override
  public synchronized List<Run> runs(long hash) {
    List<Run> found = new ArrayList<>(0);
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (tagged(slot, hash) && hash(runIn(slot)) == hash) {
        for (int run = runIn(slot); run != NONE; run = earlierRun(run)) {
          found.add(run(run));
        }
      }
    }
    Collections.reverse(found);
    return found;
  }

  @Override
  public synchronized long placeNear(long offset) {
    return Index.search(marks::get, marks.length() / 2, offset);
  }

  synchronized long[] marks() {
    return IntStream.range(0, marks.length()).mapToLong(marks::get).toArray();
  }

  /**
   * The number of runs, which are numbered in the order in which they began. Call it under the
   * lock, or after the last add.
   */
  int runCount() {
    return runs.length() / RUN_LONGS;
  }

  long hash(int run) {
    return field(run, HASH);
  }

  Run run(int run) {
    return new Slice(places, high(field(run, PLACES)), size(run));
  }

  int size(int run) {
    return (int) field(run, PLACES);
  }

  /** Copies some of a run's places. */
  void copyPlaces(int run, int first, int count, long[] into, int at) {
    int start = high(field(run, PLACES)) + first;
    for (int i = 0; i < count; i++) {
      into[at + i] = places.get(start + i);
    }
  }

  private int earlierRun(int run) {
    return ((int) field(run, SUBJECT) >>> Byte.SIZE) - 1;
  }

  private static int high(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private long field(int run, int field) {
    return runs.get(run * RUN_LONGS + field);
  }

  private int runIn(int slot) {
    return (int) slots[slot] - 1;
  }

  private boolean tagged(int slot, long hash) {
    return (int) (slots[slot] >>> Integer.SIZE) == (int) hash;
  }

  private boolean named(int run, Entry entry) {
    long subject = field(run, SUBJECT);
    int at = high(subject);
    int length = Byte.toUnsignedInt((byte) subject);
    return Arrays.equals(names, at, at + length, entry.subject, 0, entry.subjectLength);
  }

  private int startRun(Entry entry, int earlier) {
    int length = entry.subjectLength;
    int at = runs.grow(RUN_LONGS);
    runs.set(at + HASH, entry.hash);
    runs.set(at + GENERATION, entry.generation);
    runs.set(at + SUBJECT, pair(namesEnd, (earlier + 1) << Byte.SIZE | length));
    if (namesEnd + length > names.length) {
      names = Arrays.copyOf(names, 2 * namesEnd + length);
    }
    System.arraycopy(entry.subject, 0, names, namesEnd, length);
    namesEnd += length;
    return at / RUN_LONGS;
  }

  /** Returns the run's new size. */
  private int extend(int run, long place) {
    long where = field(run, PLACES);
    int size = (int) where;
    int start = high(where);
    if (Integer.bitCount(size) <= 1) {
      int roomier = places.grow(Math.max(1, 2 * size));
      for (int i = 0; i < size; i++) {
        places.set(roomier + i, places.get(start + i));
      }
      start = roomier;
    }
    places.set(start + size, place);
    runs.set(run * RUN_LONGS + PLACES, pair(start, size + 1));
    return size + 1;
  }

  private void doubleSlots() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  /** Needs no lock, because a place is never overwritten. */
  private record Slice(PagedLongs places, int start, int size) implements Run {
    @Override
    public long place(int i) {
      return places.get(start + i);
    }
  }
}
