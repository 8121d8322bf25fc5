package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import java.io.IOException;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.BytesRef;

/** How a row appears in Lucene: its words, and which row it is. The value is not stored there. */
final class Documents {
  static final String TEXT = "text";
  static final String SUBJECT = "subject";
  static final String ID = "id";
  private static final String GENERATION = "generation";
  static final String OFFSET = "offset";

  /** Below every character of an id or key, so rows in order of id are in order of subject. */
  static final char SEPARATOR = ' ';

  /** The row that a document was made from. */
  record Source(String subject, String key, long generation, long offset) {}

  private Documents() {}

  /** The schema. A {@link BufferReader} gives the same documents in bulk. */
  static Document of(Change.Put put) throws IOException {
    BytesRef id = id(put.subject(), put.key());
    Document document = new Document();
    document.add(new TextField(TEXT, put.value().load().toStringUtf8(), Field.Store.NO));
    document.add(new StringField(SUBJECT, new BytesRef(put.subject()), Field.Store.NO));
    document.add(new StringField(ID, id, Field.Store.NO));
    document.add(new BinaryDocValuesField(ID, id));
    document.add(new NumericDocValuesField(GENERATION, put.generation()));
    document.add(new NumericDocValuesField(OFFSET, put.offset()));
    return document;
  }

  static BytesRef id(String subject, String key) {
    return new BytesRef(subject + SEPARATOR + key);
  }

  /** Reads the documents of one segment, in ascending order. */
  static final class Sources {
    private final LeafReader segment;
    private final BinaryDocValues ids;
    private final NumericDocValues generations;
    private final NumericDocValues offsets;

    Sources(LeafReader segment) throws IOException {
      this.segment = segment;
      ids = DocValues.getBinary(segment, ID);
      generations = DocValues.getNumeric(segment, GENERATION);
      offsets = DocValues.getNumeric(segment, OFFSET);
    }

    /** Far cheaper than {@link #of}. */
    long generationOf(int doc) throws IOException {
      if (!generations.advanceExact(doc)) {
        throw new CorruptIndexException("A document names no row", segment.toString());
      }
      return generations.longValue();
    }

    Source of(int doc) throws IOException {
      if (!ids.advanceExact(doc) || !generations.advanceExact(doc) || !offsets.advanceExact(doc)) {
        throw new CorruptIndexException("A document names no row", segment.toString());
      }
      String id = ids.binaryValue().utf8ToString();
      int split = id.indexOf(SEPARATOR);
      return new Source(
          id.substring(0, split),
          id.substring(split + 1),
          generations.longValue(),
          offsets.longValue());
    }
  }
}
