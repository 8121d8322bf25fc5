package dev.cenotaph.engines.search;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.HashFilter;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * A Bloom filter of each segment's subjects and ids. Most that are looked up are in few segments or
 * none, and a seek costs as much as dozens of probes. A filter is made from the segment itself, in
 * the background, and until then lets everything through.
 */
final class TermFilters implements AutoCloseable {
  private static final HashFilter EVERYTHING =
      new HashFilter(LongBuffer.wrap(new long[] {-1, -1, -1, -1}));

  private final Map<IndexReader.CacheKey, HashFilter> filters = new ConcurrentHashMap<>();
  private final ThreadLoop thread = new ThreadLoop("search-filters");
  private volatile boolean closed;

  static long hash(BytesRef term) {
    return Hashing.farmHashFingerprint64().hashBytes(term.bytes, term.offset, term.length).asLong();
  }

  /** The reader that the segment came from must be open. */
  HashFilter of(LeafReaderContext leaf) {
    LeafReader segment = leaf.reader();
    IndexReader.CacheHelper core = segment.getCoreCacheHelper();
    HashFilter known = filters.putIfAbsent(core.getKey(), EVERYTHING);
    if (known != null) {
      return known;
    }
    core.addClosedListener(filters::remove);
    // Holding only the segment would not keep Lucene from deleting its files.
    IndexReader whole = ReaderUtil.getTopLevelContext(leaf).reader();
    whole.incRef();
    thread.execute(
        () ->
            Io.run(
                () -> {
                  filters.put(core.getKey(), read(segment));
                  whole.decRef();
                }));
    return EVERYTHING;
  }

  @Override
  public void close() {
    closed = true;
    thread.close();
  }

  private HashFilter read(LeafReader segment) throws IOException {
    Terms subjects = Terms.getTerms(segment, Documents.SUBJECT);
    Terms ids = Terms.getTerms(segment, Documents.ID);
    var filter =
        new HashFilter(LongBuffer.allocate(HashFilter.wordsFor(subjects.size() + ids.size())));
    for (TermsEnum terms : List.of(subjects.iterator(), ids.iterator())) {
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        if (closed) {
          return EVERYTHING;
        }
        filter.add(hash(term));
      }
    }
    return filter;
  }
}
