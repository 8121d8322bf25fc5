package dev.cenotaph.engines.search;

import java.io.IOException;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * Shows Lucene buffered documents as if they were a segment, to search or to write as one. That
 * skips the work that {@link IndexWriter#addDocument} does for each word, which is most of
 * indexing.
 */
final class BufferReader extends FilterLeafReader {
  private final Contents contents;

  /**
   * @param live null if every document is
   */
  record Contents(
      Tokens text, BufferedRows rows, @Nullable FixedBitSet live, Map<String, Terms> fields) {}

  /**
   * @param model any segment of {@link Documents}, for its schema
   */
  BufferReader(LeafReader model, Contents contents) {
    super(model);
    this.contents = contents;
  }

  @Override
  public int maxDoc() {
    return contents.rows().size();
  }

  @Override
  public int numDocs() {
    FixedBitSet live = contents.live();
    return live == null ? maxDoc() : live.cardinality();
  }

  @Override
  public @Nullable Bits getLiveDocs() {
    return contents.live();
  }

  @Override
  public @Nullable Terms terms(String field) {
    return contents.fields().get(field);
  }

  /** A document's length in words, as BM25 encodes it. */
  @Override
  public NumericDocValues getNormValues(String field) {
    return numbers(doc -> SmallFloat.intToByte4(contents.text().length(doc)));
  }

  @Override
  public NumericDocValues getNumericDocValues(String field) {
    BufferedRows rows = contents.rows();
    return numbers(field.equals(Documents.OFFSET) ? rows::offset : rows::generation);
  }

  @Override
  public BinaryDocValues getBinaryDocValues(String field) {
    NumericDocValues docs = numbers(doc -> doc);
    BytesRef id = new BytesRef();
    return new BinaryDocValues() {
      @Override
      public BytesRef binaryValue() throws IOException {
        return contents.rows().id((int) docs.longValue(), id);
      }

      @Override
      public boolean advanceExact(int target) throws IOException {
        return docs.advanceExact(target);
      }

      @Override
      public int docID() {
        return docs.docID();
      }

      @Override
      public int nextDoc() throws IOException {
        return docs.nextDoc();
      }

      @Override
      public int advance(int target) throws IOException {
        return docs.advance(target);
      }

      @Override
      public long cost() {
        return docs.cost();
      }
    };
  }

  @Override
  public StoredFields storedFields() {
    return new StoredFields() {
      @Override
      public void document(int doc, StoredFieldVisitor visitor) {}
    };
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  private NumericDocValues numbers(IntToLongFunction values) {
    return new NumericDocValues() {
      private int doc = -1;

      @Override
      public long longValue() {
        return values.applyAsLong(doc);
      }

      @Override
      public boolean advanceExact(int target) {
        doc = target;
        return true;
      }

      @Override
      public int docID() {
        return doc;
      }

      @Override
      public int nextDoc() {
        return advance(doc + 1);
      }

      @Override
      public int advance(int target) {
        doc = target < maxDoc() ? target : NO_MORE_DOCS;
        return doc;
      }

      @Override
      public long cost() {
        return maxDoc();
      }
    };
  }
}
