package dev.cenotaph.engines.appendlog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The index of the segment that is being written. It is a few flat arrays, because an object or two
 * for each subject would have to be copied by every young collection.
 */
final class MemoryIndex implements Index {
  // The fields of a run, which takes one cache line of the array.
  private static final int HASH = 0;
  private static final int GENERATION = 1;
  private static final int NAME_AT = 2;
  private static final int NAME_LENGTH = 3;
  private static final int PLACES_AT = 4;
  private static final int SIZE = 5;
  private static final int EARLIER_RUN = 6;
  private static final int RUN_LONGS = 8;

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

  private final List<Entry> pending = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private long touched;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(
      byte[] subject, long hash, String key, long generation, long offset, long place) {}

  /** The record can be found after the next {@link #settle}. One thread may call. */
  void add(byte[] subject, String key, long generation, long offset, long place) {
    pending.add(new Entry(subject, Index.hash(subject), key, generation, offset, place));
    if (pending.size() == ENTRIES_AT_ONCE) {
      settle();
    }
  }

  synchronized void settle() {
    touched = prefetch();
    pending.forEach(this::insert);
    pending.clear();
    keys.settle();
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
    int[] found = new int[pending.size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = runIn((int) pending.get(i).hash() & (slots.length - 1));
    }
    long sum = 0;
    for (int run : found) {
      sum += run == NONE ? 0 : field(run, HASH) + field(run, EARLIER_RUN);
    }
    for (int run : found) {
      if (run != NONE) {
        int lastPlace = (int) (field(run, PLACES_AT) + field(run, SIZE) - 1);
        sum += names[(int) field(run, NAME_AT)] + places.get(lastPlace);
      }
    }
    return sum;
  }

  private void insert(Entry entry) {
    if (2 * runCount() >= slots.length) {
      doubleSlots();
    }
    long hash = entry.hash();
    byte[] subject = entry.subject();
    long place = entry.place();
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !(tagged(slot, hash) && named(runIn(slot), subject))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    int run = runIn(slot);
    if (run == NONE || field(run, GENERATION) != entry.generation()) {
      run = startRun(hash, subject, entry.generation(), run);
      slots[slot] = hash << Integer.SIZE | (run + 1);
    }
    extend(run, place);
    if (field(run, SIZE) > KeyIndex.UNINDEXED_PER_RUN) {
      keys.add(KeyIndex.hash(hash, entry.key()), place);
    }
    if (Place.ordinal(place) % ROWS_PER_MARK == 0) {
      int at = marks.grow(2);
      marks.set(at, entry.offset());
      marks.set(at + 1, place);
    }
  }

  @Override
  public synchronized List<Run> runs(long hash) {
    List<Run> found = new ArrayList<>(0);
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (tagged(slot, hash) && hash(runIn(slot)) == hash) {
        for (int run = runIn(slot); run != NONE; run = (int) field(run, EARLIER_RUN)) {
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
    return new Slice(places, (int) field(run, PLACES_AT), (int) field(run, SIZE));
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

  private boolean named(int run, byte[] subject) {
    int at = (int) field(run, NAME_AT);
    return Arrays.equals(names, at, at + (int) field(run, NAME_LENGTH), subject, 0, subject.length);
  }

  private int startRun(long hash, byte[] subject, long generation, int earlier) {
    int at = runs.grow(RUN_LONGS);
    runs.set(at + HASH, hash);
    runs.set(at + GENERATION, generation);
    runs.set(at + NAME_AT, namesEnd);
    runs.set(at + NAME_LENGTH, subject.length);
    runs.set(at + EARLIER_RUN, earlier);
    if (namesEnd + subject.length > names.length) {
      names = Arrays.copyOf(names, 2 * namesEnd + subject.length);
    }
    System.arraycopy(subject, 0, names, namesEnd, subject.length);
    namesEnd += subject.length;
    return at / RUN_LONGS;
  }

  private void extend(int run, long place) {
    int size = (int) field(run, SIZE);
    int start = (int) field(run, PLACES_AT);
    if (Integer.bitCount(size) <= 1) {
      int roomier = places.grow(Math.max(1, 2 * size));
      for (int i = 0; i < size; i++) {
        places.set(roomier + i, places.get(start + i));
      }
      start = roomier;
      runs.set(run * RUN_LONGS + PLACES_AT, start);
    }
    places.set(start + size, place);
    runs.set(run * RUN_LONGS + SIZE, size + 1L);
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
