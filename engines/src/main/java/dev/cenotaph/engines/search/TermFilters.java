package dev.cenotaph.engines.search;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * A Bloom filter of each segment's subjects and ids. Most that are looked up are in few segments or
 * none, and a seek costs as much as dozens of probes. A filter is made from the segment itself, in
 * the background, and until then lets everything through.
 */
final class TermFilters implements AutoCloseable {
  private static final int TERMS_PER_WORD = 5;
  private static final Filter EVERYTHING = new Filter(new long[] {-1});

  private final Map<IndexReader.CacheKey, Filter> filters = new ConcurrentHashMap<>();
  private final ThreadLoop thread = new ThreadLoop("search-filters");
  private volatile boolean closed;

  /** A term's five bits are in one word, so a probe misses the cache once. */
  static final class Filter {
    private final long[] words;

    private Filter(long[] words) {
      this.words = words;
    }

    boolean mayHave(long hash) {
      return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
      return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    private static long bitsOf(long hash) {
      int h = (int) hash;
      return 1L << h | 1L << (h >> 6) | 1L << (h >> 12) | 1L << (h >> 18) | 1L << (h >> 24);
    }
  }

  static long hash(BytesRef term) {
    return Hashing.farmHashFingerprint64().hashBytes(term.bytes, term.offset, term.length).asLong();
  }

  /** The segment must be open. */
  Filter of(LeafReader segment) {
    IndexReader.CacheHelper core = segment.getCoreCacheHelper();
    Filter known = filters.putIfAbsent(core.getKey(), EVERYTHING);
    if (known != null) {
      return known;
    }
    core.addClosedListener(filters::remove);
    segment.incRef();
    thread.execute(
        () ->
            Io.run(
                () -> {
                  filters.put(core.getKey(), read(segment));
                  segment.decRef();
                }));
    return EVERYTHING;
  }

  @Override
  public void close() {
    closed = true;
    thread.close();
  }

  private Filter read(LeafReader segment) throws IOException {
    Terms subjects = Terms.getTerms(segment, Documents.SUBJECT);
    Terms ids = Terms.getTerms(segment, Documents.ID);
    Filter filter =
        new Filter(new long[(int) ((subjects.size() + ids.size()) / TERMS_PER_WORD) + 1]);
    for (TermsEnum terms : List.of(subjects.iterator(), ids.iterator())) {
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        if (closed) {
          return EVERYTHING;
        }
        long hash = hash(term);
        filter.words[filter.wordOf(hash)] |= Filter.bitsOf(hash);
      }
    }
    return filter;
  }
}
