package dev.cenotaph.engines.search;

import java.io.IOException;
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
 * Shows Lucene a finished buffer as if it were a segment, for it to write as one. That skips the
 * work that {@link IndexWriter#addDocument} does for each word, which is most of indexing.
 */
final class BufferReader extends FilterLeafReader {
  private final Buffer buffer;
  private final FixedBitSet live;

  /**
   * @param model any segment of {@link Documents}, for its schema
   */
  BufferReader(LeafReader model, Buffer buffer, FixedBitSet live) {
    super(model);
    this.buffer = buffer;
    this.live = live;
  }

  @Override
  public int maxDoc() {
    return live.length();
  }

  @Override
  public int numDocs() {
    return live.cardinality();
  }

  @Override
  public Bits getLiveDocs() {
    return live;
  }

  @Override
  public @Nullable Terms terms(String field) {
    return switch (field) {
      case Documents.TEXT -> new InvertedField(buffer.text, true);
      case Documents.SUBJECT -> new InvertedField(buffer.subjects.field, false);
      case Documents.ID -> new InvertedField(buffer.ids.field, false);
      default -> null;
    };
  }

  /** A document's length in words, as BM25 encodes it. */
  @Override
  public NumericDocValues getNormValues(String field) {
    FieldBuffer text = buffer.text;
    return numbers(doc -> SmallFloat.intToByte4(text.firstToken(doc + 1) - text.firstToken(doc)));
  }

  @Override
  public NumericDocValues getNumericDocValues(String field) {
    return numbers(field.equals(Documents.OFFSET) ? buffer::offset : buffer::generation);
  }

  @Override
  public BinaryDocValues getBinaryDocValues(String field) {
    FieldBuffer ids = buffer.ids.field;
    NumericDocValues terms = numbers(ids::termOf);
    BytesRef id = new BytesRef();
    return new BinaryDocValues() {
      @Override
      public BytesRef binaryValue() throws IOException {
        return ids.terms.get((int) terms.longValue(), id);
      }

      @Override
      public boolean advanceExact(int target) throws IOException {
        return terms.advanceExact(target);
      }

      @Override
      public int docID() {
        return terms.docID();
      }

      @Override
      public int nextDoc() throws IOException {
        return terms.nextDoc();
      }

      @Override
      public int advance(int target) throws IOException {
        return terms.advance(target);
      }

      @Override
      public long cost() {
        return terms.cost();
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
