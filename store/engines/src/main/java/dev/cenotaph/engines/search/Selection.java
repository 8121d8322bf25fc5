package dev.cenotaph.engines.search;

import dev.cenotaph.participant.Target;
import org.apache.lucene.util.BytesRef;

/** The documents of one subject or one row, up to a generation. */
record Selection(String field, BytesRef term, long throughGeneration) {
  static Selection of(Target target) {
    return new Selection(
        Documents.SUBJECT, new BytesRef(target.subject()), target.throughGeneration());
  }

  static Selection row(BytesRef id) {
    return new Selection(Documents.ID, id, Long.MAX_VALUE);
  }
}
