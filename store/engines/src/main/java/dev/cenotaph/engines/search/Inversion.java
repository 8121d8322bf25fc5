package dev.cenotaph.engines.search;

import dev.cenotaph.engines.search.InvertedField.SortedTerms;
import dev.cenotaph.engines.search.InvertedField.Totals;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * A sealed buffer, rearranged as its segment will store it: the live documents that have not been
 * overwritten, sorted by id. A subject's documents are then adjacent.
 */
final class Inversion {
  private final BytesRefHash words;
  private final Scratch scratch;
  private final int[] wordOrder;
  private final BufferedRows rows;

  /** Words are numbered by their rank. */
  private final Tokens tokens;

  Inversion(Buffer.View buffer, BytesRefHash words, Scratch scratch) {
    this.scratch = scratch;
    this.words = words;
    wordOrder = TermSort.order(words.size(), words::get, scratch.sortKeys);
    int[] ranks = new int[wordOrder.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[wordOrder[rank]] = rank;
    }

    // Copied once in their new order, since each of the passes that follow would miss the cache.
    int[] order = TermSort.order(buffer.rows().size(), buffer.rows()::id, scratch.sortKeys);
    BufferedRows sorted = buffer.rows().only(order, scratch.sortedRows);
    int[] kept =
        lastOfEachRun(order.length, sorted::id).filter(i -> buffer.live().get(order[i])).toArray();
    rows = sorted.only(kept, scratch.keptRows);
    tokens = buffer.text().only(Arrays.stream(kept).map(i -> order[i]).toArray(), ranks, scratch);
  }

  /** The rows whose older documents the segment replaces. */
  Iterable<Selection> rows() {
    return () ->
        IntStream.range(0, rows.size())
            .mapToObj(doc -> Selection.row(rows.id(doc, new BytesRef())))
            .iterator();
  }

  BufferReader.Contents contents() {
    return new BufferReader.Contents(
        tokens,
        rows,
        null,
        Map.of(
            Documents.TEXT, text(),
            Documents.SUBJECT, runs(rows::subject, scratch.subjectPostings),
            Documents.ID, runs(rows::id, scratch.idPostings)));
  }

  private InvertedField text() {
    return new InvertedField(
        new SortedTerms(wordOrder.length, (rank, spare) -> words.get(wordOrder[rank], spare)),
        new Totals(tokens.documents(), tokens.count(), true),
        scratch.textPostings,
        sink -> {
          for (int doc = 0; doc < tokens.documents(); doc++) {
            int first = tokens.first(doc);
            for (int position = 0; position < tokens.length(doc); position++) {
              sink.accept(tokens.term(first + position), doc, position);
            }
          }
        });
  }

  /** A field with one term in each document, and those in order. */
  private InvertedField runs(SortedTerms.Lookup termOfDoc, Scratch.Longs memory) {
    int[] lastDocs = lastOfEachRun(rows.size(), termOfDoc).toArray();
    return new InvertedField(
        new SortedTerms(lastDocs.length, (rank, spare) -> termOfDoc.get(lastDocs[rank], spare)),
        new Totals(rows.size(), rows.size(), false),
        memory,
        sink -> {
          for (int rank = 0, doc = 0; rank < lastDocs.length; rank++) {
            while (doc <= lastDocs[rank]) {
              sink.accept(rank, doc++, 0);
            }
          }
        });
  }

  private static IntStream lastOfEachRun(int count, SortedTerms.Lookup terms) {
    BytesRef one = new BytesRef();
    BytesRef next = new BytesRef();
    return IntStream.range(0, count)
        .filter(i -> i == count - 1 || !terms.get(i, one).bytesEquals(terms.get(i + 1, next)));
  }
}
