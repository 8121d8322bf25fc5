package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.QueryTimeoutImpl;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.FilterCollector;
import org.apache.lucene.search.FilterScorable;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopScoreDocCollector;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.jspecify.annotations.Nullable;

/** Parses and runs users' queries. Their syntax cannot name a field, so they reach only text. */
final class Queries {
  /** Also keeps a query's clauses and nesting far below what Lucene and the stack allow. */
  private static final int MAX_LENGTH = 256;

  private static final long MAX_MILLIS = 5000;

  private static final int SYNTAX =
      ~(SimpleQueryParser.FUZZY_OPERATOR | SimpleQueryParser.NEAR_OPERATOR);

  /** Says whether a document that matches may be among the answers. */
  interface Judge {
    boolean shows(LeafReader segment, Documents.Source source);
  }

  private Queries() {}

  static Query parse(String text, Analyzer analyzer) {
    checkArgument(
        text.length() <= MAX_LENGTH,
        "A query may have %s characters, not %s",
        MAX_LENGTH,
        text.length());
    SimpleQueryParser parser = new SimpleQueryParser(analyzer, Map.of(Documents.TEXT, 1f), SYNTAX);
    parser.setDefaultOperator(Occur.MUST);
    Query query = parser.parse(text);
    checkArgument(!(query instanceof MatchNoDocsQuery), "A query needs at least one word");
    return query;
  }

  static List<Documents.Source> best(IndexReader reader, Query query, int limit, Judge filter)
      throws IOException {
    IndexSearcher searcher = new IndexSearcher(reader);
    // Lucene's cache is static, and would keep the words of queries.
    searcher.setQueryCache(null);
    searcher.setTimeout(new QueryTimeoutImpl(MAX_MILLIS));
    ScoreDoc[] hits = searcher.search(query, new Shown(limit, filter)).scoreDocs;
    checkArgument(!searcher.timedOut(), "The query ran for over %s ms; narrow it", MAX_MILLIS);
    List<Documents.Source> sources = new ArrayList<>();
    for (ScoreDoc hit : hits) {
      LeafReaderContext leaf = reader.leaves().get(ReaderUtil.subIndex(hit.doc, reader.leaves()));
      sources.add(new Documents.Sources(leaf.reader()).of(hit.doc - leaf.docBase));
    }
    return sources;
  }

  /** Drops hidden rows before ranking, so that they take no place among the best. */
  private static final class Shown implements CollectorManager<Collector, TopDocs> {
    private final TopScoreDocCollector best;
    private final Judge filter;

    Shown(int limit, Judge filter) {
      best = new TopScoreDocCollectorManager(limit, limit).newCollector();
      this.filter = filter;
    }

    /** Called once, because the searcher has no threads. */
    @Override
    public Collector newCollector() {
      return new FilterCollector(best) {
        @Override
        public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
          return new ShownInSegment(super.getLeafCollector(leaf), leaf.reader(), filter);
        }
      };
    }

    @Override
    public TopDocs reduce(Collection<Collector> collectors) {
      return best.topDocs();
    }
  }

  /**
   * Finding a document's row costs far more than scoring it, so only a document that could be among
   * the best is judged. Lucene itself skips the others only by whole blocks.
   */
  private static final class ShownInSegment implements LeafCollector {
    private final LeafCollector best;
    private final LeafReader segment;
    private final Documents.Sources sources;
    private final Judge filter;
    private @Nullable Scorable scorer;
    private float lowestWanted;

    ShownInSegment(LeafCollector best, LeafReader segment, Judge filter) throws IOException {
      this.best = best;
      this.segment = segment;
      this.filter = filter;
      sources = new Documents.Sources(segment);
    }

    @Override
    public void setScorer(Scorable scorer) throws IOException {
      this.scorer = scorer;
      best.setScorer(
          new FilterScorable(scorer) {
            @Override
            public void setMinCompetitiveScore(float score) throws IOException {
              lowestWanted = score;
              in.setMinCompetitiveScore(score);
            }
          });
    }

    @Override
    public void collect(int doc) throws IOException {
      if (requireNonNull(scorer).score() >= lowestWanted
          && filter.shows(segment, sources.of(doc))) {
        best.collect(doc);
      }
    }

    @Override
    public void finish() throws IOException {
      best.finish();
    }
  }
}
