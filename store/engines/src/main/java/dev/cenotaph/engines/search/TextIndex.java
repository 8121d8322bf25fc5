package dev.cenotaph.engines.search;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.SharedHeap;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The words of every row. A document moves from the open buffer to the sealed one, which a thread
 * makes into a segment, and from there into the index. Removals and counts visit all three in that
 * order, so none slips past. A query searches all three, and a commit waits for the buffers. A
 * failure on the thread halts the process.
 */
final class TextIndex implements Closeable {
  /** After so many passes over the open buffer, queries have cost what indexing it would. */
  private static final int SCANS_WORTH_A_SEGMENT = 100;

  private static final int REPLACED_AT_ONCE = 1 << 16;

  /** Two buffers and the making of a segment take several times a share. */
  private static final SharedHeap BUFFERS =
      new SharedHeap(8, 256 << 10, Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 32));

  private final Analyzer analyzer = new StandardAnalyzer();
  private final Words words = new Words(analyzer);
  private final SegmentBuilder builder = new SegmentBuilder();
  private final Scratch scratch = new Scratch();
  private final LuceneIndex index;
  private final long queryBytes;
  private final SharedHeap.Share heap;
  private final ThreadLoop thread = new ThreadLoop("search-indexer");

  /**
   * The number of running queries. One may still be reading a buffer that has since been indexed.
   */
  private final AtomicInteger queries = new AtomicInteger();

  // All guarded by this.

  private Buffer open = new Buffer();
  private Buffer sealed = new Buffer();
  private CompletableFuture<Void> openIndexed = new CompletableFuture<>();
  private CompletableFuture<Void> sealedIndexed = CompletableFuture.completedFuture(null);
  private long openTokensScanned;
  private boolean requested;
  private boolean closed;

  /** What has been removed from the sealed buffer, but is in the segment being made from it. */
  private final List<Selection> late = new ArrayList<>();

  TextIndex(Path folder) throws IOException {
    this(folder, BufferSearch.MAX_BYTES);
  }

  TextIndex(Path folder, long queryBytes) throws IOException {
    this.queryBytes = queryBytes;
    index = new LuceneIndex(folder);
    heap = BUFFERS.join();
  }

  /**
   * Blocks while both buffers are full. Each visit to the index costs a fresh reader, so all the
   * deletes go first, and the puts that they would have undone are left out.
   */
  void apply(List<Change> changes) throws IOException {
    Set<BytesRef> deleted = new HashSet<>();
    List<Change.Put> newestFirst = new ArrayList<>(changes.size());
    for (Change change : Lists.reverse(changes)) {
      if (change instanceof Change.Delete delete) {
        deleted.add(Documents.id(delete.subject(), delete.key()));
      } else if (change instanceof Change.Put put
          && (deleted.isEmpty() || !deleted.contains(Documents.id(put.subject(), put.key())))) {
        newestFirst.add(put);
      }
    }
    if (!deleted.isEmpty()) {
      remove(deleted.stream().map(Selection::row).toList(), Integer.MAX_VALUE);
    }
    add(Lists.reverse(newestFirst));
  }

  /**
   * Removes up to {@code limit} indexed documents of each target, and gives those that had more.
   */
  Set<Target> sweep(List<Target> targets, int limit) throws IOException {
    BitSet more = remove(targets.stream().map(Selection::of).toList(), limit);
    return more.stream().mapToObj(targets::get).collect(toSet());
  }

  /** For each target, the most documents in any one place, since a row can be in several. */
  long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    List<Selection> selections = targets.stream().map(Selection::of).toList();
    long[] buffered = new long[selections.size()];
    synchronized (this) {
      Arrays.setAll(
          buffered, i -> Math.max(open.count(selections.get(i)), sealed.count(selections.get(i))));
    }
    long[] counts = index.count(selections, budget);
    Arrays.setAll(counts, i -> Math.max(counts[i], buffered[i]));
    return counts;
  }

  /** The rows that match best, among those that the filter shows. */
  List<Documents.Source> search(String text, Queries.Wanted wanted) throws IOException {
    Query query = Queries.parse(text, analyzer);
    if (text.contains("*")) {
      // Lucene walks all of a prefix's terms before the first match can be paid for.
      wanted.budget().nextStep();
    }
    queries.incrementAndGet();
    try {
      List<Documents.Source> best = search(query, wanted, () -> searchBuffers(query));
      if (best != null) {
        return best;
      }
      wanted.budget().nextStep();
      // What the buffers take in from now on was written after the query began.
      catchUp();
      return requireNonNull(search(query, wanted, List::of));
    } finally {
      queries.decrementAndGet();
    }
  }

  /** Null if the query names too much of a buffer. */
  private @Nullable List<Documents.Source> search(
      Query query, Queries.Wanted wanted, Supplier<List<BufferSearch>> buffers) throws IOException {
    List<BufferSearch> buffered;
    DirectoryReader indexed;
    // The index's lock keeps the sealed buffer from entering it between the two steps.
    synchronized (index) {
      buffered = buffers.get();
      indexed = index.acquire();
    }
    try {
      List<IndexReader> parts = new ArrayList<>(List.of(indexed));
      for (BufferSearch buffer : buffered) {
        Optional<BufferReader.Contents> inverted = buffer.invert();
        if (inverted.isEmpty()) {
          return null;
        }
        parts.add(builder.reader(inverted.get()));
      }
      try (IndexReader all = new MultiReader(parts.toArray(IndexReader[]::new), false)) {
        return Queries.best(all, query, wanted, (segment, row) -> isNewest(segment, row, buffered));
      }
    } finally {
      indexed.decRef();
    }
  }

  RowScan rawScan() {
    return new TextScan(this, index);
  }

  /** Removes every document of subjects that get no new ones. */
  void shed(Predicate<String> unwanted, Throttle pace) throws IOException {
    catchUp();
    index.removeIf(row -> unwanted.test(row.subject()), pace);
  }

  void purge(Purge purge) throws IOException {
    index.purge(purge);
  }

  void commit() {
    catchUp();
    index.commit();
  }

  boolean isNew() {
    return index.isNew;
  }

  void check() throws IOException {
    index.check();
  }

  void snapshot(Path folder) throws IOException {
    commit();
    index.snapshot(folder);
  }

  /** Returns once the index has everything that was applied before. */
  void catchUp() {
    requestIndexing().join();
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    thread.close();
    try (analyzer;
        heap) {
      index.close();
    }
  }

  /** The newer buffer comes first. */
  private synchronized List<BufferSearch> searchBuffers(Query query) {
    openTokensScanned += open.text.tokenCount();
    if (openTokensScanned > (long) SCANS_WORTH_A_SEGMENT * open.text.tokenCount()) {
      var unused = requestIndexing();
    }
    return Stream.of(open, sealed)
        .filter(buffer -> buffer.size() > 0)
        .map(buffer -> new BufferSearch(buffer, query, queryBytes))
        .toList();
  }

  /** A document that has been overwritten stays live until its successor enters the index. */
  private synchronized boolean isNewest(
      LeafReader segment, Documents.Source row, List<BufferSearch> buffered) {
    BytesRef id = Documents.id(row.subject(), row.key());
    for (BufferSearch search : buffered) {
      OptionalLong newest = search.buffer().newestOffset(id);
      if (newest.isPresent()) {
        return segment instanceof BufferReader && newest.getAsLong() == row.offset();
      }
    }
    return true;
  }

  private synchronized void add(Iterable<Change.Put> puts) throws IOException {
    for (Change.Put put : puts) {
      while (open.isFull(heap.bytes())) {
        var unused = requestIndexing();
        try {
          wait();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("Interrupted while the text index was behind");
        }
      }
      open.add(put, words);
    }
  }

  private BitSet remove(List<Selection> selections, int limit) throws IOException {
    // The index's lock keeps the sealed buffer from entering it between the two steps.
    synchronized (index) {
      synchronized (this) {
        for (Selection selection : selections) {
          open.remove(selection);
          if (sealed.remove(selection) > 0) {
            late.add(selection);
          }
        }
      }
      return index.remove(selections, limit);
    }
  }

  /** Callers that come while the thread is busy share one segment. */
  private synchronized CompletableFuture<Void> requestIndexing() {
    if (closed) {
      throw new AlreadyClosedException("The engine is closed");
    }
    if (open.size() == 0) {
      return sealedIndexed;
    }
    if (!requested) {
      requested = true;
      thread.execute(() -> Io.run(this::indexOpenBuffer));
    }
    return openIndexed;
  }

  private void indexOpenBuffer() throws IOException {
    Buffer buffer;
    Buffer.View view;
    CompletableFuture<Void> indexed;
    synchronized (this) {
      buffer = open;
      view = buffer.view();
      indexed = openIndexed;
      // The last sealed buffer is empty by now.
      open = sealed;
      sealed = buffer;
      sealedIndexed = indexed;
      openIndexed = new CompletableFuture<>();
      openTokensScanned = 0;
      requested = false;
      notifyAll();
    }
    Inversion inversion = new Inversion(view, buffer.text.terms, scratch);
    try (Directory segment = builder.build(inversion.contents(), scratch)) {
      for (List<Selection> some : Iterables.partition(inversion.rows(), REPLACED_AT_ONCE)) {
        index.remove(some);
      }
      synchronized (index) {
        index.add(segment, retireSealed());
      }
    }
    indexed.complete(null);
  }

  /** A count that no longer finds the buffer waits for the index's lock, and finds its segment. */
  private synchronized List<Selection> retireSealed() {
    List<Selection> removed = List.copyOf(late);
    late.clear();
    if (queries.get() == 0) {
      sealed.clear();
    } else {
      sealed = new Buffer();
    }
    return removed;
  }
}
