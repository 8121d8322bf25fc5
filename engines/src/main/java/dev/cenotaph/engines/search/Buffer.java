package dev.cenotaph.engines.search;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Change;
import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Documents that wait to become a segment. They can be counted and removed where they are, so an
 * erasure never forces a small segment. They lie in a few arrays, which cost the collector little.
 *
 * <p>It is not thread-safe, but once nothing more is added, only which documents are live changes.
 */
final class Buffer {
  /** A segment pays for each distinct word once, so a larger one costs less for each document. */
  static final int MAX_DOCUMENTS = 1 << 16;

  private static final int MAX_TEXT_BYTES = 12 << 20;
  private static final int NONE = -1;

  final FieldBuffer text = new FieldBuffer();
  final Key subjects = new Key();
  final Key ids = new Key();
  private final ShortWords shortWords = new ShortWords(text);
  private final FixedBitSet live = new FixedBitSet(MAX_DOCUMENTS);
  private long[] generations = {};
  private long[] offsets = {};
  private int size;
  private long textBytes;

  /** A field with one term in each document, by which its documents can be found. */
  static final class Key {
    final FieldBuffer field = new FieldBuffer();
    private int[] newestOfTerm = {};
    private int[] earlier = {};

    /** Returns the last document that had this term. */
    private int add(BytesRef term, int doc) {
      int known = field.terms.size();
      int number = field.add(term);
      field.endDocument();
      newestOfTerm = ArrayUtil.grow(newestOfTerm, number + 1);
      earlier = ArrayUtil.grow(earlier, doc + 1);
      earlier[doc] = number == known ? NONE : newestOfTerm[number];
      newestOfTerm[number] = doc;
      return earlier[doc];
    }

    private int newest(BytesRef term) {
      int number = field.terms.find(term);
      return number < 0 ? NONE : newestOfTerm[number];
    }
  }

  void add(Change.Put put, Words words) throws IOException {
    ByteString value = put.value().load();
    words.split(value, shortWords::add);
    shortWords.endDocument();
    textBytes += value.size();
    int doc = size++;
    subjects.add(new BytesRef(put.subject()), doc);
    int replaced = ids.add(Documents.id(put.subject(), put.key()), doc);
    if (replaced != NONE) {
      live.clear(replaced);
    }
    live.set(doc);
    generations = ArrayUtil.grow(generations, size);
    generations[doc] = put.generation();
    offsets = ArrayUtil.grow(offsets, size);
    offsets[doc] = put.offset();
  }

  /** Returns how many documents it removed. */
  int remove(Selection selection) {
    return visit(selection, live::clear);
  }

  int count(Selection selection) {
    return visit(selection, doc -> {});
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return size == MAX_DOCUMENTS || textBytes >= MAX_TEXT_BYTES;
  }

  long generation(int doc) {
    return generations[doc];
  }

  long offset(int doc) {
    return offsets[doc];
  }

  /** Which documents are live now. */
  FixedBitSet copyOfLive() {
    return new FixedBitSet(live.getBits().clone(), size);
  }

  private int visit(Selection selection, IntConsumer visitor) {
    Key key = selection.field().equals(Documents.ID) ? ids : subjects;
    int visited = 0;
    for (int doc = key.newest(selection.term()); doc != NONE; doc = key.earlier[doc]) {
      if (live.get(doc) && generations[doc] <= selection.throughGeneration()) {
        visitor.accept(doc);
        visited++;
      }
    }
    return visited;
  }
}
