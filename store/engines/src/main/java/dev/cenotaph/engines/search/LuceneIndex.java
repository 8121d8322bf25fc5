package dev.cenotaph.engines.search;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.engines.Snapshots;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Throttle;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KeepOnlyLastCommitDeletionPolicy;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SnapshotDeletionPolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.IOUtils;

/**
 * The segments. Documents come only as whole segments and go only by number, so Lucene buffers
 * nothing, and a fresh reader costs no flush. Thread-safe.
 */
final class LuceneIndex implements Closeable {
  private static final String FORMAT_KEY = "cenotaph.format";
  private static final String FORMAT = "2";

  /** Lucene makes an empty index wherever it finds no commit. */
  final boolean isNew;

  private final Path folder;
  private final Directory directory;
  private final SnapshotDeletionPolicy commits =
      new SnapshotDeletionPolicy(new KeepOnlyLastCommitDeletionPolicy());
  private final Expunger expunger = new Expunger(IndexFiles.mergePolicy());
  private final IndexWriter writer;
  private final ReaderManager readers;
  private final TermFilters filters = new TermFilters();

  LuceneIndex(Path folder) throws IOException {
    this.folder = folder;
    DurableFiles.createFolder(folder);
    directory = IndexFiles.open(folder);
    isNew = !DirectoryReader.indexExists(directory);
    if (!isNew) {
      String format = SegmentInfos.readLatestCommit(directory).getUserData().get(FORMAT_KEY);
      if (!FORMAT.equals(format)) {
        directory.close();
        throw new IOException(
            "%s has format %s; this release reads %s".formatted(folder, format, FORMAT));
      }
    }
    // The directory paces merges.
    var merges = new ConcurrentMergeScheduler();
    merges.disableAutoIOThrottle();
    writer =
        new IndexWriter(
            directory,
            new IndexWriterConfig()
                .setIndexDeletionPolicy(commits)
                .setCommitOnClose(false)
                .setMergePolicy(expunger)
                .setMergeScheduler(merges)
                .setMaxFullFlushMergeWaitMillis(0));
    writer.setLiveCommitData(Map.of(FORMAT_KEY, FORMAT).entrySet());
    readers = new ReaderManager(writer);
    refresh();
  }

  /** Adds an index's segments, less some documents, which no reader sees in between. */
  synchronized void add(Directory segments, List<Selection> removed) throws IOException {
    writer.addIndexes(segments);
    remove(removed);
    refresh();
  }

  void remove(List<Selection> selections) throws IOException {
    remove(selections, Integer.MAX_VALUE);
  }

  /**
   * Removes up to {@code limit} documents of each selection, and says which have more. A merge can
   * move a document between finding and deleting it, and then it looks again.
   */
  BitSet remove(List<Selection> selections, int limit) throws IOException {
    int[] removed = new int[selections.size()];
    BitSet more = new BitSet();
    Finder finder = new Finder(selections, filters);
    AtomicBoolean again = new AtomicBoolean(!selections.isEmpty());
    while (again.getAndSet(false)) {
      DirectoryReader reader = acquire();
      try {
        finder.find(
            reader,
            (selection, segment, doc) -> {
              if (removed[selection] == limit) {
                more.set(selection);
                return false;
              }
              if (tryDelete(segment, doc)) {
                removed[selection]++;
                return true;
              }
              again.set(true);
              return false;
            });
      } finally {
        reader.decRef();
      }
    }
    return more;
  }

  /**
   * Walks each segment in order, and holds no lock meanwhile. A merge can move a document between
   * finding and deleting it, and then it looks again.
   */
  void removeIf(Predicate<Documents.Source> unwanted, Throttle pace) throws IOException {
    for (boolean whole = false; !whole; ) {
      whole = true;
      DirectoryReader reader = acquire();
      try {
        for (LeafReaderContext leaf : reader.leaves()) {
          whole &= removeFrom(leaf.reader(), unwanted, pace);
        }
      } finally {
        reader.decRef();
      }
    }
  }

  /** Returns false if the segment has been merged away. */
  private boolean removeFrom(
      LeafReader segment, Predicate<Documents.Source> unwanted, Throttle pace) throws IOException {
    Bits live = segment.getLiveDocs();
    var sources = new Documents.Sources(segment);
    for (int doc = 0; doc < segment.maxDoc(); doc++) {
      if (doc % WorkBudget.STEP_ROWS == 0) {
        pace.rest();
      }
      if ((live == null || live.get(doc))
          && unwanted.test(sources.of(doc))
          && !tryDelete(segment, doc)) {
        return false;
      }
    }
    return true;
  }

  long[] count(List<Selection> selections, WorkBudget budget) throws IOException {
    long[] counts = new long[selections.size()];
    DirectoryReader reader = acquire();
    try {
      new Finder(selections, filters)
          .find(
              reader,
              (selection, segment, doc) -> {
                budget.spend(1);
                counts[selection]++;
                return true;
              });
    } finally {
      reader.decRef();
    }
    return counts;
  }

  /** The index as it is now. The caller gives it back with {@link DirectoryReader#decRef}. */
  synchronized DirectoryReader acquire() throws IOException {
    readers.maybeRefreshBlocking();
    return readers.acquire();
  }

  /** Lets go of the segments that have been merged away, and starts on the new ones' filters. */
  void refresh() throws IOException {
    DirectoryReader reader = acquire();
    try {
      reader.leaves().forEach(filters::of);
    } finally {
      reader.decRef();
    }
  }

  /** Deletes one document of an acquired reader, unless a merge has moved it since. */
  boolean tryDelete(LeafReader segment, int doc) throws IOException {
    return writer.tryDeleteDocument(segment, doc) >= 0;
  }

  void purge(Purge purge) throws IOException {
    expunger.purge(this, writer, purge, new Room(folder.toFile()::getUsableSpace));
    DurableFiles.sync(folder);
  }

  /** After a failed sync Lucene would sync the same files again, and take lost pages for saved. */
  void commit() {
    try {
      writer.commit();
    } catch (IOException e) {
      throw new UncheckedIOException(
          ScratchCopy.spoilOrHalt(folder, "Cannot commit the text index", e));
    }
  }

  /** Reads every segment, and throws if one is damaged. */
  void check() throws IOException {
    DirectoryReader reader = acquire();
    try {
      for (LeafReaderContext segment : reader.leaves()) {
        segment.reader().checkIntegrity();
      }
    } finally {
      reader.decRef();
    }
  }

  /** Links the last commit's files into a new folder. */
  void snapshot(Path copy) throws IOException {
    IndexCommit commit = commits.snapshot();
    try {
      DurableFiles.createFolder(copy);
      for (String name : commit.getFileNames()) {
        Snapshots.share(folder.resolve(name), copy);
      }
      DurableFiles.sync(copy);
    } finally {
      commits.release(commit);
    }
  }

  @Override
  public void close() throws IOException {
    filters.close();
    IOUtils.close(readers, writer, directory);
  }
}
