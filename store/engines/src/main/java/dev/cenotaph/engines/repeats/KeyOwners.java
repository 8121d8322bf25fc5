package dev.cenotaph.engines.repeats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.participant.Tombstones;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * Says whose a key is in eight bytes, however long the subject's id: 62 bits of the id's SipHash,
 * plus the generation. A subject's generations are thus a range.
 */
public final class KeyOwners {
  private KeyOwners() {}

  static long of(String subject, long generation) {
    return (Hashing.sipHash24().hashString(subject, UTF_8).asLong() >>> 2) + generation;
  }

  static long of(SavedKey key) {
    return key.getSubject().isEmpty() ? key.getOwner() : of(key.getSubject(), key.getGeneration());
  }

  /** Which of these owners are erased. It sorts them, and may read the whole fence log. */
  public static LongPredicate erasedAmong(long[] owners, Tombstones tombstones) {
    Arrays.sort(owners);
    BitSet erased = new BitSet();
    if (owners.length > 0) {
      tombstones.forEach(
          (subject, tombstone) -> {
            long base = of(subject, 0);
            erased.set(firstAbove(owners, base), firstAbove(owners, base + tombstone));
          });
    }
    long[] found = erased.stream().mapToLong(i -> owners[i]).toArray();
    return owner -> Arrays.binarySearch(found, owner) >= 0;
  }

  private static int firstAbove(long[] sorted, long bound) {
    int from = 0;
    int to = sorted.length;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (sorted[middle] > bound) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}
