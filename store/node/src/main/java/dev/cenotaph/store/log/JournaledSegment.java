package dev.cenotaph.store.log;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A log's last segment, whose syncs aside go to the {@link NodeJournal} where that pays. A replay
 * must undo no later write. So only frames are copied there, and nothing may be written over them
 * or cut from them until this handle is closed.
 */
final class JournaledSegment implements Disk.File {
  /** A sync costs the disk about 8 KiB, so beyond this it is far cheaper than a second copy. */
  private static final long MOST_BYTES_TO_COPY = 32 << 10;

  private final NodeJournal journal;
  private final Disk.File file;
  private final JournalFiles.Segment name;

  // These belong to the log's writer.
  private @Nullable List<byte[]> gathering;
  private long bytesSinceAside;

  private volatile long copiedThrough;

  private volatile boolean journaled;
  private volatile @Nullable UncheckedIOException failure;
  private boolean closed;

  JournaledSegment(NodeJournal journal, Disk.File file, JournalFiles.Segment name) {
    this.journal = journal;
    this.file = file;
    this.name = name;
  }

  JournalFiles.Segment name() {
    return name;
  }

  @Override
  public void write(ByteBuffer bytes, long offset) {
    throwIfFailed();
    requireBeyondCopies(offset);
    bytesSinceAside += bytes.remaining();
    if (gathering != null && SegmentFile.beginsWithFrame(bytes)) {
      copiedThrough = offset + bytes.remaining();
      gathering.add(JournalFiles.written(name, offset, bytes.duplicate()));
    }
    file.write(bytes, offset);
  }

  private void requireBeyondCopies(long position) {
    checkState(
        position >= copiedThrough, "A replay of the journal would undo this change of %s", name);
  }

  /** Many logs share the writer's thread then, so none may hold it for a sync. */
  @Override
  public boolean prefersSyncsAside() {
    return journal.isCrowded();
  }

  /** The last sync's size stands for that of this one, which has yet to be written. */
  @Override
  public Disk.SyncAside syncAside() {
    boolean large = bytesSinceAside > MOST_BYTES_TO_COPY;
    bytesSinceAside = 0;
    if (large || !journal.takesWrites()) {
      return file.syncAside();
    }
    List<byte[]> entries = new ArrayList<>(1);
    gathering = entries;
    return new Disk.SyncAside() {
      @Override
      public void start(Consumer<@Nullable UncheckedIOException> ended) {
        gathering = null;
        journaled = true;
        journal.add(JournaledSegment.this, entries, ended);
      }

      @Override
      public void cancel() {
        gathering = null;
      }
    };
  }

  /**
   * Linux reports a failed write to only one of the syncs that share a descriptor. A checkpoint
   * must not pass on that account, so the failure is kept.
   */
  @Override
  public synchronized void sync() {
    throwIfFailed();
    try {
      if (!closed) {
        file.sync();
      }
    } catch (UncheckedIOException e) {
      failure = e;
      throw e;
    }
  }

  private void throwIfFailed() {
    UncheckedIOException failed = failure;
    if (failed != null) {
      throw failed;
    }
  }

  /** From here on the file may be cut or replaced, so no replay may write to it. */
  @Override
  public void close() {
    try {
      if (journaled) {
        sync();
        journal.addNow(this, JournalFiles.released(name));
        journaled = false;
      }
    } finally {
      synchronized (this) {
        closed = true;
        file.close();
      }
    }
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public byte[] read(long offset, int length) {
    return file.read(offset, length);
  }

  @Override
  public ByteBuffer readUpTo(long offset, int length) {
    return file.readUpTo(offset, length);
  }

  @Override
  public void truncate(long size) {
    requireBeyondCopies(size);
    file.truncate(size);
  }
}
