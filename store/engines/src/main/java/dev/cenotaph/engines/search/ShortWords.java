package dev.cenotaph.engines.search;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Adds a document's words to a field, and remembers the numbers of those that fit in a long. The
 * field's own dictionary misses the processor's cache three times in a row for a word. Here it is
 * once, and a document's misses overlap.
 */
final class ShortWords {
  /** Random, so that no text can be made to crowd one part of the table. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final FieldBuffer field;

  /** Open addressing. A word is followed by its number. No word has a zero byte, or is empty. */
  private long[] table = new long[256];

  private int size;

  /** The short words whose tokens have no number yet, each followed by its token. */
  private long[] pending = {};

  private int pendingEnd;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private long touched;

  ShortWords(FieldBuffer field) {
    this.field = field;
  }

  void add(BytesRef word) {
    if (word.length > Long.BYTES) {
      field.add(word);
      return;
    }
    pending = ArrayUtil.grow(pending, pendingEnd + 2);
    pending[pendingEnd++] = pack(word);
    pending[pendingEnd++] = field.reserveToken();
  }

  void clear() {
    Arrays.fill(table, 0);
    size = 0;
  }

  void endDocument() {
    // No branch depends on these loads, so the processor has them all under way at once.
    long sum = 0;
    for (int i = 0; i < pendingEnd; i += 2) {
      sum += table[home(pending[i])];
    }
    touched = sum;
    for (int i = 0; i < pendingEnd; i += 2) {
      field.setToken((int) pending[i + 1], numberOf(pending[i]));
    }
    pendingEnd = 0;
    field.endDocument();
  }

  private static long pack(BytesRef word) {
    if (word.offset + Long.BYTES <= word.bytes.length) {
      long eight = (long) BitUtil.VH_LE_LONG.get(word.bytes, word.offset);
      return Long.reverseBytes(eight) >>> (Byte.SIZE * (Long.BYTES - word.length));
    }
    long packed = 0;
    for (int i = 0; i < word.length; i++) {
      packed = packed << Byte.SIZE | Byte.toUnsignedInt(word.bytes[word.offset + i]);
    }
    return packed;
  }

  private int numberOf(long word) {
    int slot = slotOf(word);
    if (table[slot] != 0) {
      return (int) table[slot + 1];
    }
    int padding = Long.numberOfLeadingZeros(word) / Byte.SIZE;
    int number =
        field.numberOf(new BytesRef(Longs.toByteArray(word), padding, Long.BYTES - padding));
    table[slot] = word;
    table[slot + 1] = number;
    if (++size > table.length / 4) {
      grow();
    }
    return number;
  }

  private int slotOf(long word) {
    int slot = home(word);
    while (table[slot] != word && table[slot] != 0) {
      slot = (slot + 2) & (table.length - 1);
    }
    return slot;
  }

  private int home(long word) {
    long mixed = word * multiplier;
    mixed ^= mixed >>> Integer.SIZE;
    return (int) ((mixed * multiplier) >>> Long.numberOfLeadingZeros(table.length - 1L)) & ~1;
  }

  private void grow() {
    long[] old = table;
    table = new long[2 * old.length];
    for (int i = 0; i < old.length; i += 2) {
      if (old[i] != 0) {
        System.arraycopy(old, i, table, slotOf(old[i]), 2);
      }
    }
  }
}
