package dev.cenotaph.engines.search;

/** The term numbers of some documents, in order. They never change. */
final class Tokens {
  private final int[] terms;
  private final int[] starts;
  private final int documents;

  /**
   * @param starts the first token of each document, and of the one after the last
   */
  Tokens(int[] terms, int[] starts, int documents) {
    this.terms = terms;
    this.starts = starts;
    this.documents = documents;
  }

  /** A copy of these documents, in this order, with new numbers for their terms. */
  Tokens only(int[] docs, int[] newNumbers, Scratch scratch) {
    int[] newStarts = new int[docs.length + 1];
    for (int i = 0; i < docs.length; i++) {
      newStarts[i + 1] = newStarts[i] + length(docs[i]);
    }
    int[] copied = scratch.tokens(newStarts[docs.length]);
    for (int i = 0; i < docs.length; i++) {
      System.arraycopy(terms, first(docs[i]), copied, newStarts[i], length(docs[i]));
    }
    for (int token = 0; token < newStarts[docs.length]; token++) {
      copied[token] = newNumbers[copied[token]];
    }
    return new Tokens(copied, newStarts, docs.length);
  }

  int documents() {
    return documents;
  }

  int count() {
    return starts[documents];
  }

  int first(int doc) {
    return starts[doc];
  }

  int length(int doc) {
    return starts[doc + 1] - starts[doc];
  }

  int term(int token) {
    return terms[token];
  }
}
