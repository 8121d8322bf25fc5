package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Finds the positions that may hold a subject's fences. One thread adds; any may look.
 *
 * <p>An entry is eight bytes: 32 bits of the id's hash and the position. Eight more bits of hash
 * choose among 256 tables, which grow one at a time so that no pause is long. Ids can share a hash,
 * so the caller reads the fence itself before it believes a match.
 */
final class FenceIndex {
  static final long MAX_POSITION = 0xffff_ffffL;

  private static final int TABLES = 256;
  private static final int LOAD_PARTS = 16;
  private static final long[] NO_POSITIONS = {};

  private final AtomicReferenceArray<AtomicLongArray> tables = new AtomicReferenceArray<>(TABLES);
  private final int[] sizes = new int[TABLES];

  FenceIndex() {
    AtomicLongArray empty = new AtomicLongArray(2);
    for (int i = 0; i < TABLES; i++) {
      tables.set(i, empty);
    }
  }

  /** Adds the ids with these hashes at consecutive positions, using every core if they are many. */
  void addAll(long[] hashes, long firstPosition) {
    int parts = hashes.length < FenceSegment.CAPACITY ? 1 : LOAD_PARTS;
    IntStream.range(0, parts)
        .parallel()
        .forEach(
            part -> {
              for (int i = 0; i < hashes.length; i++) {
                if ((hashes[i] & (TABLES - 1)) * parts / TABLES == part) {
                  add(hashes[i], firstPosition + i);
                }
              }
            });
  }

  /**
   * Each table is two entries short of a power of two, so that its header wastes no region of the
   * heap.
   */
  void add(long hash, long position) {
    int which = (int) hash & (TABLES - 1);
    AtomicLongArray table = tables.get(which);
    if (++sizes[which] == 1 || sizes[which] * 4L > table.length() * 3L) {
      AtomicLongArray larger = new AtomicLongArray(table.length() * 2 + 2);
      for (int i = 0; i < table.length(); i++) {
        if (table.getPlain(i) != 0) {
          insert(larger, table.getPlain(i));
        }
      }
      table = larger;
      tables.set(which, larger);
    }
    insert(table, (hash & ~MAX_POSITION) | position);
  }

  /** The candidate positions, ascending. */
  long[] candidates(long hash) {
    AtomicLongArray table = tables.get((int) hash & (TABLES - 1));
    long[] found = NO_POSITIONS;
    long entry;
    for (int i = home(table, hash); (entry = table.get(i)) != 0; i = next(table, i)) {
      if ((entry ^ hash) >>> 32 == 0) {
        found = Arrays.copyOf(found, found.length + 1);
        found[found.length - 1] = entry & MAX_POSITION;
      }
    }
    Arrays.sort(found);
    return found;
  }

  private static void insert(AtomicLongArray table, long entry) {
    int i = home(table, entry);
    while (table.getPlain(i) != 0) {
      i = next(table, i);
    }
    table.setRelease(i, entry);
  }

  private static int home(AtomicLongArray table, long hash) {
    return (int) (((hash >>> 32) * table.length()) >>> 32);
  }

  private static int next(AtomicLongArray table, int slot) {
    return slot + 1 == table.length() ? 0 : slot + 1;
  }

  static long hash(String subject) {
    return hash(subject.getBytes(ISO_8859_1));
  }

  static long hash(byte[] id) {
    return Hashing.farmHashFingerprint64().hashBytes(id).asLong();
  }
}
