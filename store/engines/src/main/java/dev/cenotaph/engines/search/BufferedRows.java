package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Which row each of a buffer's documents was made from. */
final class BufferedRows {
  // A document's fields.
  private static final int GENERATION = 0;
  private static final int OFFSET = 1;
  private static final int ID_AT = 2;
  private static final int LENGTHS = 3;
  private static final int ROW_LONGS = 4;

  private long[] fields = new long[ROW_LONGS];
  private byte[] ids = {};
  private int idsEnd;
  private int size;

  void add(Change.Put put) {
    BytesRef id = Documents.id(put.subject(), put.key());
    if (idsEnd + id.length > ids.length) {
      ids = Arrays.copyOf(ids, 2 * idsEnd + id.length);
    }
    int at = ROW_LONGS * size++;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, 2 * at);
    }
    fields[at + GENERATION] = put.generation();
    fields[at + OFFSET] = put.offset();
    fields[at + ID_AT] = idsEnd;
    fields[at + LENGTHS] = (long) put.subject().length() << Integer.SIZE | id.length;
    System.arraycopy(id.bytes, id.offset, ids, idsEnd, id.length);
    idsEnd += id.length;
  }

  /** The rows so far, for another thread to read while more are added here. */
  BufferedRows soFar() {
    BufferedRows same = new BufferedRows();
    same.fields = fields;
    same.ids = ids;
    same.idsEnd = idsEnd;
    same.size = size;
    return same;
  }

  /** Replaces the copy's rows with those of these documents, in this order, and returns it. */
  BufferedRows only(int[] docs, BufferedRows copy) {
    copy.clear();
    copy.size = docs.length;
    copy.fields = ArrayUtil.growNoCopy(copy.fields, ROW_LONGS * docs.length);
    copy.ids = ArrayUtil.growNoCopy(copy.ids, idsEnd);
    for (int i = 0; i < docs.length; i++) {
      System.arraycopy(fields, ROW_LONGS * docs[i], copy.fields, ROW_LONGS * i, ROW_LONGS);
    }
    for (int at = 0; at < ROW_LONGS * docs.length; at += ROW_LONGS) {
      int length = (int) copy.fields[at + LENGTHS];
      System.arraycopy(ids, (int) copy.fields[at + ID_AT], copy.ids, copy.idsEnd, length);
      copy.fields[at + ID_AT] = copy.idsEnd;
      copy.idsEnd += length;
    }
    return copy;
  }

  void clear() {
    size = 0;
    idsEnd = 0;
  }

  int size() {
    return size;
  }

  int idBytes() {
    return idsEnd;
  }

  long generation(int doc) {
    return fields[ROW_LONGS * doc + GENERATION];
  }

  long offset(int doc) {
    return fields[ROW_LONGS * doc + OFFSET];
  }

  /** Reads the document's subject into {@code spare}, and returns that. */
  BytesRef id(int doc, BytesRef spare) {
    spare.bytes = ids;
    spare.offset = (int) fields[ROW_LONGS * doc + ID_AT];
    spare.length = (int) fields[ROW_LONGS * doc + LENGTHS];
    return spare;
  }

  /** Reads the document's subject into {@code spare}, and returns that. */
  BytesRef subject(int doc, BytesRef spare) {
    id(doc, spare).length = (int) (fields[ROW_LONGS * doc + LENGTHS] >>> Integer.SIZE);
    return spare;
  }
}
