package dev.cenotaph.engines.search;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringSorter;
import org.jspecify.annotations.Nullable;

/**
 * A buffered field sorted by term, in two passes over its tokens. It offers only what Lucene needs
 * to write a segment: every term and its postings, in order.
 */
final class InvertedField extends Terms {
  private final FieldBuffer field;
  private final boolean positions;
  private final int[] sortedTerms;

  /** Where each term's occurrences end, which is where those of the next term number start. */
  private final int[] ends;

  /** A document above a position. */
  private final long[] occurrences;

  InvertedField(FieldBuffer field, boolean positions) {
    this.field = field;
    this.positions = positions;
    sortedTerms = sortTerms(field);
    occurrences = new long[field.firstToken(field.documents())];
    ends = new int[sortedTerms.length + 1];
    for (int token = 0; token < occurrences.length; token++) {
      ends[field.termOf(token) + 1]++;
    }
    for (int term = 1; term < ends.length; term++) {
      ends[term] += ends[term - 1];
    }
    for (int doc = 0; doc < field.documents(); doc++) {
      int first = field.firstToken(doc);
      for (int token = first; token < field.firstToken(doc + 1); token++) {
        occurrences[ends[field.termOf(token)]++] = (long) doc << Integer.SIZE | (token - first);
      }
    }
  }

  /** The hash's own sort would end its use for look-ups. */
  private static int[] sortTerms(FieldBuffer field) {
    int[] order = IntStream.range(0, field.terms.size()).toArray();
    new StringSorter(BytesRefComparator.NATURAL) {
      @Override
      protected void get(BytesRefBuilder builder, BytesRef result, int i) {
        field.terms.get(order[i], result);
      }

      @Override
      protected void swap(int i, int j) {
        int term = order[i];
        order[i] = order[j];
        order[j] = term;
      }
    }.sort(0, order.length);
    return order;
  }

  @Override
  public TermsEnum iterator() {
    return new InOrder();
  }

  @Override
  public long size() {
    return sortedTerms.length;
  }

  @Override
  public long getSumTotalTermFreq() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getSumDocFreq() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getDocCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasFreqs() {
    return positions;
  }

  @Override
  public boolean hasPositions() {
    return positions;
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }

  private final class InOrder extends BaseTermsEnum {
    private final BytesRef term = new BytesRef();
    private int rank = -1;

    @Override
    public @Nullable BytesRef next() {
      return ++rank < sortedTerms.length ? field.terms.get(sortedTerms[rank], term) : null;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public PostingsEnum postings(PostingsEnum reuse, int flags) {
      int number = sortedTerms[rank];
      return new Postings(number == 0 ? 0 : ends[number - 1], ends[number]);
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void seekExact(long ord) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long ord() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int docFreq() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long totalTermFreq() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      throw new UnsupportedOperationException();
    }
  }

  private final class Postings extends PostingsEnum {
    private final int end;
    private int nextDocAt;
    private int at;
    private int doc = -1;
    private int frequency;

    Postings(int start, int end) {
      this.end = end;
      nextDocAt = start;
    }

    @Override
    public int nextDoc() {
      at = nextDocAt;
      doc = at < end ? docAt(at) : NO_MORE_DOCS;
      while (nextDocAt < end && docAt(nextDocAt) == doc) {
        nextDocAt++;
      }
      frequency = nextDocAt - at;
      return doc;
    }

    private int docAt(int index) {
      return (int) (occurrences[index] >>> Integer.SIZE);
    }

    @Override
    public int docID() {
      return doc;
    }

    @Override
    public int freq() {
      return frequency;
    }

    @Override
    public int nextPosition() {
      return (int) occurrences[at++];
    }

    @Override
    public int advance(int target) throws IOException {
      return slowAdvance(target);
    }

    @Override
    public long cost() {
      return (long) end - at;
    }

    @Override
    public int startOffset() {
      return -1;
    }

    @Override
    public int endOffset() {
      return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
      return null;
    }
  }
}
