package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Documents that wait to become a segment. They can be searched, counted and removed where they
 * are, so nothing forces a small segment. They lie in a few arrays, which cost the collector
 * little.
 *
 * <p>It is not thread-safe, but once nothing more is added, only which documents are live changes.
 */
final class Buffer {
  /** A segment pays for each distinct word once, and large segments are seldom merged. */
  static final int MAX_DOCUMENTS = 1 << 18;

  /** The bytes that a distinct word takes in the two dictionaries. */
  private static final int TERM_BYTES = 64;

  final FieldBuffer text = new FieldBuffer();

  private final BufferedRows rows = new BufferedRows();
  private final HashChains bySubject = new HashChains();
  private final HashChains byId = new HashChains();
  private final ShortWords shortWords = new ShortWords(text);
  private final BytesRef spare = new BytesRef();

  /** Which documents are live. An overwritten document stays live here. */
  private final FixedBitSet live = new FixedBitSet(MAX_DOCUMENTS);

  private long valueBytes;

  /** The documents at one moment, which any thread may read. */
  record View(Tokens text, BufferedRows rows, FixedBitSet live) {}

  void add(Change.Put put, Words words) throws IOException {
    words.split(put.value().load(), shortWords::add);
    shortWords.endDocument();
    valueBytes += put.value().size();

    int doc = rows.size();
    rows.add(put);
    bySubject.add(HashChains.hash(rows.subject(doc, spare)));
    byId.add(HashChains.hash(rows.id(doc, spare)));
    live.set(doc);
  }

  /** Returns how many documents it removed. */
  int remove(Selection selection) {
    return visit(selection, live::clear);
  }

  /** Counts each row once. */
  int count(Selection selection) {
    BytesRef id = new BytesRef();
    int[] overwritten = {0};
    int all = visit(selection, doc -> overwritten[0] += newest(rows.id(doc, id)) == doc ? 0 : 1);
    return all - overwritten[0];
  }

  /** The offset of the row's last write, if that is here. */
  OptionalLong newestOffset(BytesRef id) {
    int doc = newest(id);
    return doc == HashChains.NONE ? OptionalLong.empty() : OptionalLong.of(rows.offset(doc));
  }

  /** Keeps the memory for the next documents, so no view may still be in use. */
  void clear() {
    text.clear();
    shortWords.clear();
    rows.clear();
    bySubject.clear();
    byId.clear();
    live.clear();
    valueBytes = 0;
  }

  int size() {
    return rows.size();
  }

  boolean isFull(long maxBytes) {
    long wordBytes =
        (long) Integer.BYTES * text.tokenCount() + (long) TERM_BYTES * text.terms.size();
    return size() == MAX_DOCUMENTS || Math.max(valueBytes, wordBytes + rows.idBytes()) >= maxBytes;
  }

  View view() {
    return new View(text.tokens(), rows.soFar(), new FixedBitSet(live.getBits().clone(), size()));
  }

  private int newest(BytesRef id) {
    int doc = byId.newest(HashChains.hash(id));
    while (doc != HashChains.NONE && !rows.id(doc, spare).bytesEquals(id)) {
      doc = byId.before(doc);
    }
    return doc;
  }

  private int visit(Selection selection, IntConsumer visitor) {
    boolean oneRow = selection.field().equals(Documents.ID);
    HashChains chains = oneRow ? byId : bySubject;
    BytesRef term = selection.term();
    int visited = 0;
    for (int doc = chains.newest(HashChains.hash(term));
        doc != HashChains.NONE;
        doc = chains.before(doc)) {
      if (live.get(doc)
          && rows.generation(doc) <= selection.throughGeneration()
          && (oneRow ? rows.id(doc, spare) : rows.subject(doc, spare)).bytesEquals(term)) {
        visitor.accept(doc);
        visited++;
      }
    }
    return visited;
  }
}
