package dev.cenotaph.engines.search;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/** The text of a {@link Buffer}'s documents: its distinct terms, and their numbers as they came. */
final class FieldBuffer {
  final BytesRefHash terms = new BytesRefHash();
  private int[] tokens = new int[64];
  private int tokenCount;

  /** The first token of each document, and of the one to come. */
  private int[] starts = {0};

  private int documents;

  /** Adds a term to the document in progress. */
  void add(BytesRef term) {
    setToken(reserveToken(), numberOf(term));
  }

  /** Gives a new term the next number. */
  int numberOf(BytesRef term) {
    int added = terms.add(term);
    return added < 0 ? -added - 1 : added;
  }

  int reserveToken() {
    if (tokenCount == tokens.length) {
      tokens = Arrays.copyOf(tokens, 2 * tokenCount);
    }
    return tokenCount++;
  }

  void setToken(int token, int termNumber) {
    tokens[token] = termNumber;
  }

  void endDocument() {
    if (documents + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[++documents] = tokenCount;
  }

  void clear() {
    terms.clear();
    terms.reinit();
    tokenCount = 0;
    documents = 0;
  }

  int tokenCount() {
    return tokenCount;
  }

  /** The documents so far. More may be added while another thread reads these. */
  Tokens tokens() {
    return new Tokens(tokens, starts, documents);
  }
}
