package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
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
  static final int PREFETCH = 32;

  private static final int TABLES = 256;
  private static final long[] NO_POSITIONS = {};

  private final AtomicReferenceArray<AtomicLongArray> tables = new AtomicReferenceArray<>(TABLES);
  private final int[] sizes = new int[TABLES];

  /** The entries of consecutive ids, sorted by table, for one index to take. */
  static final class Stretch {
    private final long[][] byTable = new long[TABLES][];

    Stretch(long[] hashes, long firstPosition) {
      int[] counts = new int[TABLES];
      for (long hash : hashes) {
        counts[tableOf(hash)]++;
      }
      Arrays.setAll(byTable, which -> new long[counts[which]]);
      for (int i = 0; i < hashes.length; i++) {
        int which = tableOf(hashes[i]);
        byTable[which][--counts[which]] = entry(hashes[i], firstPosition + i);
      }
    }
  }

  /** Fills each table in one go, while it is in the processor's cache. Many use every core. */
  FenceIndex(List<Stretch> stretches) {
    IntStream all = IntStream.range(0, TABLES);
    (stretches.size() > 1 ? all.parallel() : all)
        .forEach(
            which -> {
              stretches.forEach(stretch -> sizes[which] += stretch.byTable[which].length);
              AtomicLongArray table = new AtomicLongArray(lengthFor(sizes[which]));
              for (Stretch stretch : stretches) {
                for (long entry : stretch.byTable[which]) {
                  insert(table, entry);
                }
                stretch.byTable[which] = NO_POSITIONS;
              }
              tables.set(which, table);
            });
  }

  void add(long hash, long position) {
    int which = tableOf(hash);
    AtomicLongArray table = tables.get(which);
    if (isCrowded(++sizes[which], table.length())) {
      AtomicLongArray larger = new AtomicLongArray(lengthFor(sizes[which]));
      for (int i = 0; i < table.length(); i++) {
        if (table.getPlain(i) != 0) {
          insert(larger, table.getPlain(i));
        }
      }
      table = larger;
      tables.set(which, larger);
    }
    insert(table, entry(hash, position));
  }

  /** Reads where the next few ids belong, so that their cache misses overlap. */
  void prefetch(long[] hashes, int from) {
    for (int i = from; i < Math.min(hashes.length, from + PREFETCH); i++) {
      AtomicLongArray table = tables.get(tableOf(hashes[i]));
      long unused = table.getOpaque(home(table, hashes[i]));
    }
  }

  /** The candidate positions, ascending. */
  long[] candidates(long hash) {
    AtomicLongArray table = tables.get(tableOf(hash));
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

  /**
   * Two entries short of a power of two, so that the array's header wastes no region of the heap.
   */
  private static int lengthFor(int size) {
    int length = 2;
    while (isCrowded(size, length)) {
      length = 2 * length + 2;
    }
    return length;
  }

  private static boolean isCrowded(int size, int length) {
    return size * 4L > length * 3L;
  }

  private static int tableOf(long hash) {
    return (int) hash & (TABLES - 1);
  }

  private static long entry(long hash, long position) {
    return (hash & ~MAX_POSITION) | position;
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
