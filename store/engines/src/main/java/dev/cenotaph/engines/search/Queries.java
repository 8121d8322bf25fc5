package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.QueryTimeoutImpl;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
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
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Parses and runs users' queries. Their syntax cannot name a field, so they reach only text. */
final class Queries {
  /** Also keeps a query's clauses and nesting far below what Lucene and the stack allow. */
  private static final int MAX_LENGTH = 256;

  private static final long MAX_MILLIS = 5000;

  private static final int SYNTAX =
      ~(SimpleQueryParser.FUZZY_OPERATOR | SimpleQueryParser.NEAR_OPERATOR);

  /** Scoring this many documents costs about as much as finding the row of one. */
  private static final int MATCHES_PER_ROW = 64;

  /** After this many hidden matches in a segment, it pays to look up their subjects' documents. */
  private static final int HIDDEN_BEFORE_MASKING = 64;

  /** The best {@code limit} rows, of those that the filter shows and the caller still awaits. */
  record Wanted(
      int limit, ReadFilter filter, Predicate<Documents.Source> awaits, WorkBudget budget) {}

  /** Says whether a document that matches is its row's newest. */
  interface Judge {
    boolean isNewest(LeafReader segment, Documents.Source source);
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

  static List<Documents.Source> best(IndexReader reader, Query query, Wanted wanted, Judge judge)
      throws IOException {
    IndexSearcher searcher = new IndexSearcher(reader);
    // Lucene's cache is static, and would keep the words of queries.
    searcher.setQueryCache(null);
    searcher.setTimeout(new QueryTimeoutImpl(MAX_MILLIS));
    ScoreDoc[] hits = searcher.search(query, new Shown(wanted, judge)).scoreDocs;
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
    private final Wanted wanted;
    private final Judge judge;

    Shown(Wanted wanted, Judge judge) {
      best = new TopScoreDocCollectorManager(wanted.limit, wanted.limit).newCollector();
      this.wanted = wanted;
      this.judge = judge;
    }

    /** Called once, because the searcher has no threads. */
    @Override
    public Collector newCollector() {
      return new FilterCollector(best) {
        @Override
        public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
          return new ShownInSegment(super.getLeafCollector(leaf), leaf.reader(), wanted, judge);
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
    private final Wanted wanted;
    private final Judge judge;

    /** The documents of the erased subjects met so far, once there have been many. */
    private @Nullable FixedBitSet masked;

    private int matches;
    private int hidden;
    private @Nullable Scorable scorer;
    private float lowestWanted;

    ShownInSegment(LeafCollector best, LeafReader segment, Wanted wanted, Judge judge)
        throws IOException {
      this.best = best;
      this.segment = segment;
      this.wanted = wanted;
      this.judge = judge;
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
      if (++matches % MATCHES_PER_ROW == 0) {
        wanted.budget.spend(1);
      }
      if ((masked != null && masked.get(doc)) || requireNonNull(scorer).score() < lowestWanted) {
        return;
      }
      wanted.budget.spend(1);
      Documents.Source row = sources.of(doc);
      if (wanted.filter.shows(row.subject(), row.generation())) {
        if (wanted.awaits.test(row) && judge.isNewest(segment, row)) {
          best.collect(doc);
        }
      } else if (++hidden > HIDDEN_BEFORE_MASKING
          && !wanted.filter.shows(row.subject(), Long.MAX_VALUE)) {
        mask(row.subject());
      }
    }

    /** Hidden rows never raise the score to beat, so each would otherwise have to be judged. */
    private void mask(String subject) throws IOException {
      PostingsEnum docs = segment.postings(new Term(Documents.SUBJECT, subject), PostingsEnum.NONE);
      if (docs != null) {
        wanted.budget.spend(docs.cost() / MATCHES_PER_ROW);
        if (masked == null) {
          masked = new FixedBitSet(segment.maxDoc());
        }
        masked.or(docs);
      }
    }

    @Override
    public void finish() throws IOException {
      best.finish();
    }
  }
}
