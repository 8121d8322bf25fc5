package dev.cenotaph.engines.search;

import dev.cenotaph.engines.HashFilter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;

/** Finds the live documents of selections. */
final class Finder {
  /**
   * Is given each document, and the index of the selection that it is in. It returns false to pass
   * over the rest of that selection in that segment.
   */
  interface Visitor {
    boolean visit(int selection, LeafReader segment, int doc) throws IOException;
  }

  private final List<Selection> selections;
  private final long[] hashes;
  private final TermFilters filters;

  Finder(List<Selection> selections, TermFilters filters) {
    this.selections = selections;
    this.filters = filters;
    hashes = selections.stream().mapToLong(each -> TermFilters.hash(each.term())).toArray();
  }

  void find(IndexReader reader, Visitor visitor) throws IOException {
    for (LeafReaderContext leaf : reader.leaves()) {
      find(leaf.reader(), filters.of(leaf), visitor);
    }
  }

  private void find(LeafReader segment, HashFilter filter, Visitor visitor) throws IOException {
    TermsEnum subjects = Terms.getTerms(segment, Documents.SUBJECT).iterator();
    TermsEnum ids = Terms.getTerms(segment, Documents.ID).iterator();
    Bits live = segment.getLiveDocs();
    PostingsEnum docs = null;
    for (int i = 0; i < hashes.length; i++) {
      if (!filter.mayHold(hashes[i])) {
        continue;
      }
      Selection selection = selections.get(i);
      TermsEnum terms = selection.field().equals(Documents.ID) ? ids : subjects;
      if (!terms.seekExact(selection.term())) {
        continue;
      }
      long through = selection.throughGeneration();
      Documents.Sources sources = through == Long.MAX_VALUE ? null : new Documents.Sources(segment);
      docs = terms.postings(docs, PostingsEnum.NONE);
      for (int doc = docs.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = docs.nextDoc()) {
        if ((live == null || live.get(doc))
            && (sources == null || sources.generationOf(doc) <= through)
            && !visitor.visit(i, segment, doc)) {
          break;
        }
      }
    }
  }
}
