package dev.cenotaph.engines.search;

import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.Target;
import org.apache.lucene.util.BytesRef;

/** The documents of one subject or one row, up to a generation. */
record Selection(String field, BytesRef term, long throughGeneration) {
  static Selection of(Target target) {
    return new Selection(
        Documents.SUBJECT, new BytesRef(target.subject()), target.throughGeneration());
  }

  static Selection of(Change.Delete delete) {
    return row(Documents.id(delete.subject(), delete.key()));
  }

  static Selection row(BytesRef id) {
    return new Selection(Documents.ID, id, Long.MAX_VALUE);
  }
}
