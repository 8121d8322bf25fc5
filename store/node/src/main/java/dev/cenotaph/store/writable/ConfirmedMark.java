package dev.cenotaph.store.writable;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.replication.LogRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a copy knows its log to be committed, in a file beside the spool, which is never
 * restored. It is overwritten after each commit and before its answers, and not synced. So it is
 * exact after a crash, and after a power cut it is too low or unreadable, but never too high.
 * Thread-safe.
 */
final class ConfirmedMark implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ConfirmedMark.class);
  private static final String FORMAT = "confirmed";
  private static final int VERSION = 1;

  private final Path path;
  private @Nullable FileChannel file;
  private boolean failing;
  private LogMark mark;

  ConfirmedMark(Path spool, int shard) throws IOException {
    String name = "shard-" + shard + "-confirmed";
    path = spool.resolve(name);
    DurableFiles.createFolder(spool);
    try (Disk.File saved = new FolderDisk(spool).openExisting(name)) {
      byte[] bytes = saved == null ? null : RecordFile.readOne(saved, FORMAT, VERSION);
      mark = bytes == null ? LogMark.getDefaultInstance() : LogMark.parseFrom(bytes);
    }
  }

  synchronized LogMark get() {
    return mark;
  }

  /** A spool with no room must not stop writes, so a failure only leaves the mark behind. */
  synchronized void set(LogMark next) {
    mark = next;
    try {
      if (file == null) {
        file = FileChannel.open(path, CREATE, WRITE);
      }
      file.write(ByteBuffer.wrap(RecordFile.ofOne(FORMAT, VERSION, next.toByteArray())), 0);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot note the log's end in {}: {}", path, e.toString());
      }
      failing = true;
    }
  }

  /** The authority's record, and this mark in its place if that goes further. */
  LogRegistry joinedWith(LogRegistry authority) {
    LogMark atStart = get();
    return new LogRegistry() {
      @Override
      public CompletableFuture<Optional<LogMark>> recordedLog() {
        return authority
            .recordedLog()
            .thenApply(
                recorded ->
                    atStart.getOffset() > recorded.map(LogMark::getOffset).orElse(0L)
                        ? Optional.of(atStart)
                        : recorded);
      }

      @Override
      public CompletableFuture<List<LogMark>> witnessedMarks() {
        Optional<LogMark> own = Optional.of(atStart).filter(mark -> mark.getOffset() > 0);
        return authority
            .witnessedMarks()
            .thenApply(marks -> Stream.concat(own.stream(), marks.stream()).toList());
      }

      @Override
      public CompletableFuture<Void> recordLog(LogMark reached) {
        return authority.recordLog(reached);
      }

      @Override
      public long incarnation() {
        return authority.incarnation();
      }
    };
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
