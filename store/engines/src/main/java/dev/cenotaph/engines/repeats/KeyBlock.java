package dev.cenotaph.engines.repeats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private static final int GENERATION = 2;
  private static final int SUBJECT_END = 3;
  private static final int WORDS = 4;

  /** Open addressing. Each slot holds a key's number plus one, or 0. */
  private final char[] slots = new char[SLOTS];

  private long[] words = new long[WORDS];
  private byte[] subjects = {};
  private int size;

  /** When the next block was started. */
  long closedAtNanos;

  KeyBlock() {}

  KeyBlock(KeyBlock original) {
    System.arraycopy(original.slots, 0, slots, 0, SLOTS);
    words = original.words.clone();
    subjects = original.subjects.clone();
    size = original.size;
  }

  /** Notes when the block took its last key, and frees the room that it had for more. */
  void close(long atNanos) {
    closedAtNanos = atNanos;
    subjects = Arrays.copyOf(subjects, subjectStart(size));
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
  void add(IdempotencyKey key) {
    byte[] subject = key.subject().getBytes(UTF_8);
    int start = subjectStart(size);
    if (start + subject.length > subjects.length) {
      subjects = Arrays.copyOf(subjects, (start + subject.length) * 3 / 2);
    }
    System.arraycopy(subject, 0, subjects, start, subject.length);
    int at = size * WORDS;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * at);
    }
    words[at + HIGH] = key.high();
    words[at + LOW] = key.low();
    words[at + GENERATION] = key.generation();
    words[at + SUBJECT_END] = (long) start + subject.length;
    slots[slotOf(key.high(), key.low())] = (char) ++size;
  }

  /** The keys in the order added. */
  Stream<IdempotencyKey> keys() {
    return IntStream.range(0, size).mapToObj(this::key);
  }

  private IdempotencyKey key(int number) {
    int start = subjectStart(number);
    String subject = new String(subjects, start, subjectStart(number + 1) - start, UTF_8);
    return new IdempotencyKey(
        subject, word(number, GENERATION), word(number, HIGH), word(number, LOW));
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

  private int subjectStart(int key) {
    return key == 0 ? 0 : (int) word(key - 1, SUBJECT_END);
  }

  private long word(int key, int which) {
    return words[key * WORDS + which];
  }
}
