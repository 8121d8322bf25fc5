package dev.cenotaph.store.writable;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.LogMark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a copy knows its log to be committed, in a file beside the spool, which is never
 * restored. It is overwritten after each commit and before its answers, and not synced. So it is
 * exact after a crash, and after a power cut it is too low or unreadable, but never too high.
 *
 * <p>The file holds a whole mark, and then a step: how far the log has gone beyond that mark, with
 * a checksum of the result. A commit stores only the step, in a mapped page. That takes no system
 * call, and a crash cannot tear it, because it is one aligned word. Thread-safe.
 */
final class ConfirmedMark implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ConfirmedMark.class);
  private static final String FORMAT = "confirmed";

  /** Version 1 has no step. */
  private static final int VERSION = 2;

  private static final int STEP_AT = 120;
  private static final int FILE_BYTES = STEP_AT + Long.BYTES;

  /** These copy a block on each write, so a full disk could fail a store to the page. */
  private static final Set<String> COPYING = Set.of("btrfs", "zfs", "bcachefs", "f2fs", "apfs");

  private final Path path;
  private final boolean mapsPage;
  private @Nullable MappedByteBuffer page;
  private LogMark whole = LogMark.getDefaultInstance();
  private boolean failing;
  private volatile LogMark mark;

  ConfirmedMark(Path spool, int shard) throws IOException {
    String name = "shard-" + shard + "-confirmed";
    path = spool.resolve(name);
    DurableFiles.createFolder(spool);
    mapsPage = !COPYING.contains(Files.getFileStore(spool).type());
    try (Disk.File saved = new FolderDisk(spool).openExisting(name)) {
      mark = saved == null ? LogMark.getDefaultInstance() : read(saved);
    }
  }

  private static LogMark read(Disk.File saved) throws IOException {
    int version = RecordFile.hasVersion(saved, FORMAT, 1) ? 1 : VERSION;
    byte[] bytes = RecordFile.readOne(saved, FORMAT, version);
    if (bytes == null) {
      return LogMark.getDefaultInstance();
    }
    LogMark whole = LogMark.parseFrom(bytes);
    long step =
        saved.size() < FILE_BYTES ? 0 : Longs.fromByteArray(saved.read(STEP_AT, Long.BYTES));
    LogMark further = whole.toBuilder().setOffset(whole.getOffset() + (step >>> 32)).build();
    return step == step(whole, further) ? further : whole;
  }

  private static long step(LogMark from, LogMark to) {
    ByteBuffer result = ByteBuffer.allocate(16).putLong(to.getEpochId()).putLong(to.getOffset());
    long distance = to.getOffset() - from.getOffset();
    return (distance << 32) | Integer.toUnsignedLong(Checksum.of(result.flip()));
  }

  LogMark get() {
    return mark;
  }

  synchronized void set(LogMark next) {
    long distance = next.getOffset() - whole.getOffset();
    if (page != null && next.getEpochId() == whole.getEpochId() && distance >>> 32 == 0) {
      page.putLong(STEP_AT, step(whole, next));
    } else {
      writeWhole(next);
    }
    mark = next;
  }

  /** A spool with no room must not stop writes, so a failure only leaves the mark behind. */
  private void writeWhole(LogMark next) {
    page = null;
    byte[] bytes = Arrays.copyOf(RecordFile.ofOne(FORMAT, VERSION, next.toByteArray()), FILE_BYTES);
    try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
      // Writing first gives the page its block, so that a full disk fails here and not in a step.
      file.write(ByteBuffer.wrap(bytes), 0);
      whole = next;
      page = mapsPage ? file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES) : null;
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot note the log's end in {}: {}", path, e.toString());
      }
      failing = true;
    }
  }

  @Override
  public synchronized void close() {
    page = null;
  }
}
