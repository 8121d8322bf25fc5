package dev.cenotaph.engines.search;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Snapshots;
import dev.cenotaph.participant.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KeepOnlyLastCommitDeletionPolicy;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SnapshotDeletionPolicy;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;

/**
 * One part of the text index: a Lucene index, and the thread that feeds it in order. The index is
 * split by subject so that verifying an erasure has only a small part to bring up to date. A
 * failure on the thread halts the process.
 */
final class Lane implements Closeable {
  private static final String FORMAT_KEY = "cenotaph.format";
  private static final String FORMAT = "1";

  /** The text that may wait for the thread. A verifier waits behind it. */
  private static final int QUEUE_BYTES = 4 << 20;

  /** What a change costs besides its text, as if it were text. */
  private static final int CHANGE_BYTES = 200;

  /** Fewer makes for a quicker verifier, and for more small segments to merge. */
  private static final int REFRESH_BYTES = 350_000;

  private final Path folder;
  private final Directory directory;
  private final SnapshotDeletionPolicy commits =
      new SnapshotDeletionPolicy(new KeepOnlyLastCommitDeletionPolicy());
  private final Expunger expunger = new Expunger(IndexFiles.mergePolicy());
  private final IndexWriter writer;
  private final ReaderManager readers;
  private final ThreadLoop thread = new ThreadLoop("search-lane");
  private final Semaphore room = new Semaphore(QUEUE_BYTES);
  private long unrefreshedBytes;
  private boolean closed;

  Lane(Path folder, Analyzer analyzer) throws IOException {
    this.folder = folder;
    DurableFiles.createFolder(folder);
    directory = IndexFiles.open(folder);
    if (DirectoryReader.indexExists(directory)) {
      String format = SegmentInfos.readLatestCommit(directory).getUserData().get(FORMAT_KEY);
      if (!FORMAT.equals(format)) {
        directory.close();
        throw new IOException(
            "%s has format %s; this release reads %s".formatted(folder, format, FORMAT));
      }
    }
    writer =
        new IndexWriter(
            directory,
            new IndexWriterConfig(analyzer)
                .setIndexDeletionPolicy(commits)
                .setCommitOnClose(false)
                .setMergePolicy(expunger)
                .setMaxFullFlushMergeWaitMillis(0));
    writer.setLiveCommitData(Map.of(FORMAT_KEY, FORMAT).entrySet());
    readers = new ReaderManager(writer);
  }

  /** Queues changes, and blocks while the queue is full. */
  void apply(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += CHANGE_BYTES + (change instanceof Change.Put put ? put.value().size() : 0);
    }
    enqueue(
        bytes,
        () -> {
          for (Change change : changes) {
            if (change instanceof Change.Put put) {
              writer.updateDocument(Documents.id(put.subject(), put.key()), Documents.of(put));
            } else if (change instanceof Change.Delete delete) {
              writer.deleteDocuments(Documents.id(delete.subject(), delete.key()));
            }
          }
        });
  }

  /** Queues the removal of all the targets' documents. */
  void sweep(List<Target> targets) {
    enqueue(
        (long) CHANGE_BYTES * targets.size(),
        () -> {
          for (Target target : targets) {
            // Lucene applies terms in one sorted pass, but runs each query by itself.
            if (target.throughGeneration() == Long.MAX_VALUE) {
              writer.deleteDocuments(Documents.subject(target));
            } else {
              writer.deleteDocuments(Documents.within(target));
            }
          }
        });
  }

  /** Completes once {@link #acquire} shows everything queued so far. */
  CompletableFuture<Void> catchUp() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    enqueue(
        CHANGE_BYTES,
        () -> {
          refresh();
          done.complete(null);
        });
    return done;
  }

  /** The caller gives the reader back with {@link DirectoryReader#decRef}. */
  DirectoryReader acquire() throws IOException {
    return readers.acquire();
  }

  /** Deletes one document of an acquired reader, unless a merge has moved it since. */
  boolean tryDelete(LeafReader segment, int doc) throws IOException {
    return writer.tryDeleteDocument(segment, doc) >= 0;
  }

  void purge(Purge purge) throws IOException {
    expunger.purge(this, writer, purge);
    DurableFiles.sync(folder);
  }

  /** Makes durable what has left the queue. */
  void commit() throws IOException {
    writer.commit();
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
    synchronized (this) {
      closed = true;
    }
    thread.close();
    IOUtils.close(readers, writer, directory);
  }

  /** The lock keeps a caller from waiting for work that a closed thread would drop. */
  private synchronized void enqueue(long bytes, Io.Action work) {
    if (closed) {
      throw new AlreadyClosedException("The engine is closed");
    }
    int permits = (int) Math.min(bytes, QUEUE_BYTES);
    room.acquireUninterruptibly(permits);
    thread.execute(
        () -> {
          Io.run(work);
          room.release(permits);
          unrefreshedBytes += bytes;
          if (unrefreshedBytes >= REFRESH_BYTES) {
            Io.run(this::refresh);
          }
        });
  }

  private void refresh() throws IOException {
    readers.maybeRefreshBlocking();
    unrefreshedBytes = 0;
  }
}
