package dev.cenotaph.engines.search;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * One field of a {@link Buffer}'s documents: its distinct terms, and their numbers as they came.
 */
final class FieldBuffer {
  final BytesRefHash terms = new BytesRefHash();
  private int[] tokens = {};
  private int tokenCount;

  /** The first token of each document, and of the one to come. */
  private int[] starts = {0};

  private int documents;

  /** Adds a term to the document in progress, and returns its number. */
  int add(BytesRef term) {
    int number = numberOf(term);
    setToken(reserveToken(), number);
    return number;
  }

  /** Gives a new term the next number. */
  int numberOf(BytesRef term) {
    int added = terms.add(term);
    return added < 0 ? -added - 1 : added;
  }

  int reserveToken() {
    tokens = ArrayUtil.grow(tokens, tokenCount + 1);
    return tokenCount++;
  }

  void setToken(int token, int termNumber) {
    tokens[token] = termNumber;
  }

  void endDocument() {
    starts = ArrayUtil.grow(starts, documents + 2);
    starts[++documents] = tokenCount;
  }

  int documents() {
    return documents;
  }

  int firstToken(int doc) {
    return starts[doc];
  }

  int termOf(int token) {
    return tokens[token];
  }
}
