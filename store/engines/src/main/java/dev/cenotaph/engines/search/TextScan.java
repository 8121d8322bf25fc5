package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.ScannedRows;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;

/**
 * Visits every document, and judges each by its own values. Merges renumber documents, so a pass
 * takes them in groups that merges preserve: first those of the segments in which some document has
 * no subject term, and then those under each term, right or wrong.
 *
 * <p>A cursor or locator is a group: a mark, and then the term, if any.
 */
record TextScan(TextIndex text, LuceneIndex index) implements RowScan {
  private static final String MARK = "t";

  /**
   * The share of a pass that is reported as covered. Terms are not spread evenly, so the true share
   * is unknown.
   */
  private static final double COVERED = 0.5;

  private record Hit(LeafReader segment, int doc, Documents.Source source) {}

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    if (cursor.isEmpty()) {
      text.catchUp();
    }
    String group = cursor.isEmpty() ? MARK : cursor;
    checkArgument(group.startsWith(MARK), "The cursor is not from this scan");
    ScannedRows seen = new ScannedRows(limit);
    DirectoryReader reader = index.acquire();
    try {
      TermsEnum terms = subjects(reader);
      boolean more = terms.seekCeil(new BytesRef(group.substring(1))) != TermsEnum.SeekStatus.END;
      if (group.length() == 1) {
        read(reader, group, seen);
      }
      // Terms whose documents are all deleted cost time too.
      for (int visited = 0; more; more = terms.next() != null) {
        String next = MARK + terms.term().utf8ToString();
        if (seen.isFull() || visited++ >= limit) {
          return new Stretch(seen.rows(), next, next, COVERED);
        }
        read(reader, next, seen);
      }
    } finally {
      reader.decRef();
    }
    return Stretch.last(seen.rows());
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    long removed = 0;
    for (Row row : new HashSet<>(rows)) {
      removed += remove(row);
    }
    return removed;
  }

  /**
   * A merge can move a document between finding and deleting it, so it looks until none is left.
   */
  private long remove(Row row) throws IOException {
    String group = row.locator().toStringUtf8();
    long[] removed = {0};
    var found = new AtomicBoolean(true);
    while (found.getAndSet(false)) {
      DirectoryReader reader = index.acquire();
      try {
        visit(
            reader,
            group,
            hit -> {
              if (sighting(hit, row.locator()).equals(row)) {
                found.set(true);
                removed[0] += index.tryDelete(hit.segment(), hit.doc()) ? 1 : 0;
              }
            });
      } finally {
        reader.decRef();
      }
    }
    return removed[0];
  }

  private static TermsEnum subjects(DirectoryReader reader) throws IOException {
    Terms terms = MultiTerms.getTerms(reader, Documents.SUBJECT);
    return terms == null ? TermsEnum.EMPTY : terms.iterator();
  }

  private static void read(DirectoryReader reader, String group, ScannedRows seen)
      throws IOException {
    ByteString locator = ByteString.copyFromUtf8(group);
    visit(reader, group, hit -> seen.add(sighting(hit, locator)));
  }

  private static Row sighting(Hit hit, ByteString locator) {
    return new Row(hit.source().subject(), hit.source().generation(), locator);
  }

  private static void visit(DirectoryReader reader, String group, IOConsumer<Hit> visitor)
      throws IOException {
    for (LeafReaderContext leaf : reader.leaves()) {
      LeafReader segment = leaf.reader();
      DocIdSetIterator docs =
          group.length() > 1
              ? segment.postings(new Term(Documents.SUBJECT, group.substring(1)))
              : segment.getDocCount(Documents.SUBJECT) < segment.maxDoc()
                  ? DocIdSetIterator.all(segment.maxDoc())
                  : null;
      if (docs != null) {
        Bits live = segment.getLiveDocs();
        Documents.Sources sources = new Documents.Sources(segment);
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
          if (live == null || live.get(doc)) {
            visitor.accept(new Hit(segment, doc, sources.of(doc)));
          }
        }
      }
    }
  }
}
