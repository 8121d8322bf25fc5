package dev.cenotaph.engines.search;

import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;

/** Counts subjects' documents in a reader. It is quickest when they come in ascending order. */
final class DocumentCounter {
  private final List<Part> parts = new ArrayList<>();

  private record Part(LeafReader segment, TermsEnum subjects) {}

  DocumentCounter(IndexReader reader) throws IOException {
    for (LeafReaderContext leaf : reader.leaves()) {
      parts.add(
          new Part(leaf.reader(), Terms.getTerms(leaf.reader(), Documents.SUBJECT).iterator()));
    }
  }

  long count(Target target) throws IOException {
    BytesRef subject = new BytesRef(target.subject());
    long count = 0;
    for (Part part : parts) {
      if (part.subjects().seekExact(subject)) {
        Bits live = part.segment().getLiveDocs();
        Documents.Sources sources = new Documents.Sources(part.segment());
        PostingsEnum docs = part.subjects().postings(null, PostingsEnum.NONE);
        for (int doc = docs.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = docs.nextDoc()) {
          if ((live == null || live.get(doc))
              && sources.of(doc).generation() <= target.throughGeneration()) {
            count++;
          }
        }
      }
    }
    return count;
  }
}
