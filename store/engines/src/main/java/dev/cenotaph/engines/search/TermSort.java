package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.engines.search.InvertedField.SortedTerms;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/**
 * Sorts terms that have no zero byte, five bytes at a time, as longs. Lucene's sorter fetches a
 * term for each byte, and most of those fetches miss the processor's cache.
 */
final class TermSort {
  private static final int STEP_BYTES = 5;
  private static final int NUMBER_BITS = Long.SIZE - 1 - Byte.SIZE * STEP_BYTES;
  private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private final SortedTerms.Lookup terms;
  private final BytesRef spare = new BytesRef();

  /** Each has some bytes of a term in its high bits and the term's number in its low bits. */
  private final long[] keys;

  private TermSort(long[] keys, SortedTerms.Lookup terms) {
    this.terms = terms;
    this.keys = keys;
  }

  /** The numbers below the count, by their terms, and rising where those are equal. */
  static int[] order(int count, SortedTerms.Lookup terms, Scratch.Longs memory) {
    checkArgument(count <= NUMBER_MASK, "Too many terms: %s", count);
    long[] keys = memory.atLeast(count);
    Arrays.setAll(keys, number -> number);
    new TermSort(keys, terms).sort(0, count, 0);
    return Arrays.stream(keys, 0, count).mapToInt(key -> (int) (key & NUMBER_MASK)).toArray();
  }

  /** The terms in the range agree in their first {@code depth} bytes. */
  private void sort(int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      long number = keys[i] & NUMBER_MASK;
      keys[i] = bytesAt(terms.get((int) number, spare), depth) << NUMBER_BITS | number;
    }
    Arrays.sort(keys, from, to);
    for (int start = from, end; start < to; start = end) {
      long bytes = keys[start] >>> NUMBER_BITS;
      for (end = start + 1; end < to && keys[end] >>> NUMBER_BITS == bytes; ) {
        end++;
      }
      boolean termsGoOn = (byte) bytes != 0;
      if (end - start > 1 && termsGoOn) {
        sort(start, end, depth + STEP_BYTES);
      }
    }
  }

  private static long bytesAt(BytesRef term, int depth) {
    long bytes = 0;
    for (int i = depth; i < depth + STEP_BYTES; i++) {
      int next = i < term.length ? Byte.toUnsignedInt(term.bytes[term.offset + i]) : 0;
      bytes = bytes << Byte.SIZE | next;
    }
    return bytes;
  }
}
