package dev.cenotaph.engines.appendlog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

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

  /** Open addressing. A slot holds half the hash and one more than the subject's latest run. */
  private long[] slots = new long[64];

  private long[] runs = new long[0];
  private int runCount;
  private byte[] names = new byte[0];
  private int namesEnd;

  /** Each run's places lie together. A full run moves to the end, into twice the room. */
  private long[] places = new long[0];

  private int placesEnd;
  private long[] marks = new long[0];
  private int markCount;

  synchronized void add(byte[] subject, long generation, long offset, long place) {
    if (2 * runCount >= slots.length) {
      doubleSlots();
    }
    long hash = Index.hash(subject);
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && !(tagged(slot, hash) && named(runIn(slot), subject))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    int run = runIn(slot);
    if (run == NONE || field(run, GENERATION) != generation) {
      run = startRun(hash, subject, generation, run);
      slots[slot] = hash << Integer.SIZE | (run + 1);
    }
    extend(run * RUN_LONGS, place);
    if (Place.ordinal(place) % ROWS_PER_MARK == 0) {
      marks = withRoom(marks, 2 * markCount + 2);
      marks[2 * markCount] = offset;
      marks[2 * markCount++ + 1] = place;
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
    long[] known = marks;
    return Index.search(i -> known[i], markCount, offset);
  }

  synchronized long[] marks() {
    return Arrays.copyOf(marks, 2 * markCount);
  }

  /** Runs are numbered in the order in which they began. */
  synchronized int runCount() {
    return runCount;
  }

  synchronized long hash(int run) {
    return field(run, HASH);
  }

  synchronized Run run(int run) {
    return new Slice(places, (int) field(run, PLACES_AT), (int) field(run, SIZE));
  }

  private long field(int run, int field) {
    return runs[run * RUN_LONGS + field];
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
    int at = runCount * RUN_LONGS;
    runs = withRoom(runs, at + RUN_LONGS);
    runs[at + HASH] = hash;
    runs[at + GENERATION] = generation;
    runs[at + NAME_AT] = namesEnd;
    runs[at + NAME_LENGTH] = subject.length;
    runs[at + EARLIER_RUN] = earlier;
    if (namesEnd + subject.length > names.length) {
      names = Arrays.copyOf(names, 2 * namesEnd + subject.length);
    }
    System.arraycopy(subject, 0, names, namesEnd, subject.length);
    namesEnd += subject.length;
    return runCount++;
  }

  private void extend(int runAt, long place) {
    int size = (int) runs[runAt + SIZE];
    if (Integer.bitCount(size) <= 1) {
      int room = Math.max(1, 2 * size);
      places = withRoom(places, placesEnd + room);
      System.arraycopy(places, (int) runs[runAt + PLACES_AT], places, placesEnd, size);
      runs[runAt + PLACES_AT] = placesEnd;
      placesEnd += room;
    }
    places[(int) runs[runAt + PLACES_AT] + size] = place;
    runs[runAt + SIZE] = size + 1L;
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

  private static long[] withRoom(long[] array, int length) {
    return length <= array.length ? array : Arrays.copyOf(array, length + array.length / 2);
  }

  /** Needs no lock, because a place is never overwritten. */
  private static final class Slice implements Run {
    private final long[] places;
    private final int start;
    private final int size;

    Slice(long[] places, int start, int size) {
      this.places = places;
      this.start = start;
      this.size = size;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public long place(int i) {
      return places[start + i];
    }
  }
}
