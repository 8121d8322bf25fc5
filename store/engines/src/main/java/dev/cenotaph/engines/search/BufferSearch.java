package dev.cenotaph.engines.search;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.engines.search.InvertedField.SortedTerms;
import dev.cenotaph.engines.search.InvertedField.Totals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** Lets one query search a buffer, by inverting just the words that the query names. */
final class BufferSearch {
  /** What a query may take for one buffer. Eight run at once, each on two. */
  static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 256;

  // Roughly what a wanted word takes, and each of its occurrences.
  private static final int WORD_BYTES = 400;
  private static final int TOKEN_BYTES = 20;

  private final Buffer buffer;
  private final Buffer.View view;
  private final SortedMap<BytesRef, Integer> numbers = new TreeMap<>();
  private final FixedBitSet wanted;
  private long bytesLeft;

  /** Nothing may be added to the buffer during this call. */
  BufferSearch(Buffer buffer, Query query, long maxBytes) {
    this.buffer = buffer;
    bytesLeft = maxBytes;
    view = buffer.view();
    BytesRefHash words = buffer.text.terms;
    wanted = new FixedBitSet(words.size());
    query.visit(
        new QueryVisitor() {
          @Override
          public void consumeTerms(Query part, Term... terms) {
            for (Term term : terms) {
              want(term.bytes(), words.find(term.bytes()));
            }
          }

          @Override
          public void consumeTermsMatching(
              Query part, String field, Supplier<ByteRunAutomaton> pattern) {
            ByteRunAutomaton matcher = pattern.get();
            BytesRef word = new BytesRef();
            for (int number = 0; number < words.size(); number++) {
              words.get(number, word);
              if (matcher.run(word.bytes, word.offset, word.length)) {
                want(BytesRef.deepCopyOf(word), number);
              }
            }
          }

          /** The default leaves out the words that must be absent. */
          @Override
          public QueryVisitor getSubVisitor(Occur occur, Query parent) {
            return this;
          }
        });
  }

  Buffer buffer() {
    return buffer;
  }

  /**
   * Takes a pass over every token, while the buffer may grow. Empty if it takes too much memory.
   */
  Optional<BufferReader.Contents> invert() {
    int[] found = numbers.isEmpty() ? new int[0] : wantedTokens();
    if (bytesLeft < 0) {
      return Optional.empty();
    }
    List<BytesRef> terms = new ArrayList<>(numbers.keySet());
    Map<Integer, Integer> ranks = new HashMap<>();
    numbers.values().forEach(number -> ranks.put(number, ranks.size()));
    Tokens tokens = view.text();
    InvertedField text =
        new InvertedField(
            new SortedTerms(terms.size(), (rank, spare) -> terms.get(rank)),
            new Totals(tokens.documents(), tokens.count(), true),
            new Scratch.Longs(),
            sink -> {
              int doc = 0;
              for (int token : found) {
                while (tokens.first(doc + 1) <= token) {
                  doc++;
                }
                sink.accept(
                    requireNonNull(ranks.get(tokens.term(token))), doc, token - tokens.first(doc));
              }
            });
    return Optional.of(
        new BufferReader.Contents(tokens, view.rows(), view.live(), Map.of(Documents.TEXT, text)));
  }

  private void want(BytesRef word, int number) {
    if (number >= 0 && bytesLeft >= 0) {
      bytesLeft -= WORD_BYTES;
      numbers.put(word, number);
      wanted.set(number);
    }
  }

  private int[] wantedTokens() {
    Tokens tokens = view.text();
    IntStream.Builder found = IntStream.builder();
    for (int token = 0, count = tokens.count(); token < count && bytesLeft >= 0; token++) {
      if (wanted.get(tokens.term(token))) {
        found.add(token);
        bytesLeft -= TOKEN_BYTES;
      }
    }
    return found.build().toArray();
  }
}
