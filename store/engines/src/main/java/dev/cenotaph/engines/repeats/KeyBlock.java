package dev.cenotaph.engines.repeats;

import dev.cenotaph.engines.format.SavedKey;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A set of up to {@link #MAX_KEYS} idempotency keys in a few arrays, which are quick to copy and
 * give the collector nothing to trace.
 */
final class KeyBlock {
  static final int MAX_KEYS = 1 << 15;

  private static final int SLOTS = 2 * MAX_KEYS;

  // The words of one key.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int OWNER = 2;
  private static final int WORDS = 3;

  /** The most heap that a block takes. */
  static final int MAX_BYTES = SLOTS * Character.BYTES + MAX_KEYS * WORDS * Long.BYTES;

  /** Open addressing. Each slot holds a key's number plus one, or 0. */
  private final char[] slots = new char[SLOTS];

  private long[] words = new long[WORDS];
  private int size;

  /** When the next block was started. */
  long closedAtNanos;

  KeyBlock() {}

  KeyBlock(KeyBlock original) {
    System.arraycopy(original.slots, 0, slots, 0, SLOTS);
    words = original.words.clone();
    size = original.size;
  }

  int size() {
    return size;
  }

  boolean contains(IdempotencyKey key) {
    return slots[slotOf(key.high(), key.low())] != 0;
  }

  /** Whether some write has this key's name. All that do lie before the first empty slot. */
  boolean containsName(IdempotencyKey key) {
    int slot = (int) key.high() & (SLOTS - 1);
    while (slots[slot] != 0 && word(slots[slot] - 1, HIGH) != key.high()) {
      slot = (slot + 1) & (SLOTS - 1);
    }
    return slots[slot] != 0;
  }

  /** The key must be new to the block. */
  void add(long high, long low, long owner) {
    int at = size * WORDS;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * at);
    }
    words[at + HIGH] = high;
    words[at + LOW] = low;
    words[at + OWNER] = owner;
    slots[slotOf(high, low)] = (char) ++size;
  }

  /** This block, if none of its keys has such an owner. */
  KeyBlock without(LongPredicate erased) {
    if (owners().noneMatch(erased)) {
      return this;
    }
    KeyBlock kept = new KeyBlock();
    kept.closedAtNanos = closedAtNanos;
    for (int key = 0; key < size; key++) {
      if (!erased.test(word(key, OWNER))) {
        kept.add(word(key, HIGH), word(key, LOW), word(key, OWNER));
      }
    }
    return kept;
  }

  LongStream owners() {
    return IntStream.range(0, size).mapToLong(key -> word(key, OWNER));
  }

  /** The keys in the order added, each made when it is asked for. */
  Iterable<SavedKey> saved() {
    return () -> IntStream.range(0, size).mapToObj(this::saved).iterator();
  }

  private SavedKey saved(int key) {
    return SavedKey.newBuilder()
        .setHigh(word(key, HIGH))
        .setLow(word(key, LOW))
        .setOwner(word(key, OWNER))
        .build();
  }

  /** The slot that holds this hash, or the empty one in which it belongs. */
  private int slotOf(long high, long low) {
    int slot = (int) high & (SLOTS - 1);
    while (slots[slot] != 0
        && (word(slots[slot] - 1, HIGH) != high || word(slots[slot] - 1, LOW) != low)) {
      slot = (slot + 1) & (SLOTS - 1);
    }
    return slot;
  }

  private long word(int key, int which) {
    return words[key * WORDS + which];
  }
}
