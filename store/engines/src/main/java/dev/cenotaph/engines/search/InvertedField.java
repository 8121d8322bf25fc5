package dev.cenotaph.engines.search;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Some terms of a buffered field with their postings, made in two passes over its tokens. */
final class InvertedField extends Terms {
  private final SortedTerms terms;
  private final Totals totals;

  /** Where each term's occurrences end, which is where those of the next start. */
  private final int[] ends;

  /** Each has the document in its high bits and the position in its low bits. */
  private final long[] occurrences;

  /** Terms by rank. */
  record SortedTerms(int size, Lookup lookup) {
    interface Lookup {
      /** The term of this rank. It may be returned in {@code spare}. */
      BytesRef get(int rank, BytesRef spare);
    }
  }

  /** The size of the whole field, for ranking. */
  record Totals(int documents, long tokens, boolean positions) {}

  interface Sink {
    void accept(int rank, int doc, int position);
  }

  /**
   * @param tokens gives a sink the same occurrences each time, by document and then by position
   */
  InvertedField(SortedTerms terms, Totals totals, Scratch.Longs memory, Consumer<Sink> tokens) {
    this.terms = terms;
    this.totals = totals;
    int[] next = new int[terms.size() + 1];
    tokens.accept((rank, doc, position) -> next[rank + 1]++);
    Arrays.setAll(next, rank -> rank == 0 ? 0 : next[rank] + next[rank - 1]);
    long[] all = memory.atLeast(next[terms.size()]);
    tokens.accept(
        (rank, doc, position) -> all[next[rank]++] = (long) doc << Integer.SIZE | position);
    ends = next;
    occurrences = all;
  }

  @Override
  public TermsEnum iterator() {
    return new InOrder();
  }

  @Override
  public long size() {
    return terms.size();
  }

  @Override
  public long getSumTotalTermFreq() {
    // Lucene expects a token in every document that is counted.
    return Math.max(totals.tokens(), totals.documents());
  }

  @Override
  public long getSumDocFreq() {
    return getSumTotalTermFreq();
  }

  @Override
  public int getDocCount() {
    return totals.documents();
  }

  @Override
  public boolean hasFreqs() {
    return totals.positions();
  }

  @Override
  public boolean hasPositions() {
    return totals.positions();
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
    private final BytesRef spare = new BytesRef();
    private BytesRef term = spare;
    private int rank = -1;

    @Override
    public @Nullable BytesRef next() {
      if (rank + 1 >= terms.size()) {
        return null;
      }
      seekExact(rank + 1L);
      return term;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return postings();
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      int low = 0;
      for (int high = terms.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (terms.lookup().get(middle, spare).compareTo(text) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      if (low == terms.size()) {
        return SeekStatus.END;
      }
      seekExact(low);
      return term.equals(text) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public void seekExact(long ord) {
      rank = (int) ord;
      term = terms.lookup().get(rank, spare);
    }

    @Override
    public long ord() {
      return rank;
    }

    @Override
    public int docFreq() {
      int documents = 0;
      for (Postings docs = postings(); docs.nextDoc() != PostingsEnum.NO_MORE_DOCS; ) {
        documents++;
      }
      return documents;
    }

    @Override
    public long totalTermFreq() {
      return postings().cost();
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings());
    }

    private Postings postings() {
      return new Postings(rank == 0 ? 0 : ends[rank - 1], ends[rank]);
    }
  }

  private final class Postings extends PostingsEnum {
    private final int start;
    private final int end;
    private int nextDocAt;
    private int at;
    private int doc = -1;
    private int frequency;

    Postings(int start, int end) {
      this.start = start;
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
      return (long) end - start;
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
