package dev.cenotaph.store.data;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.Upload;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** Large values that the gate has yet to admit. A sealed one's name ends in its CRC-32C. */
public final class Staging {
  private final Path folder;
  private final DiskRoom room;
  private final Set<Open> open = ConcurrentHashMap.newKeySet();
  private final Map<Thread, Long> writingSinceNanos = new ConcurrentHashMap<>();
  private final ForwardedValues forwarded;

  /** Opens the folder, and removes what an earlier process left there. */
  public Staging(Path folder, DiskRoom room) throws IOException {
    this(folder, room, Ticker.systemTicker());
  }

  Staging(Path folder, DiskRoom room, Ticker clock) throws IOException {
    this.room = room;
    this.folder = folder;
    forwarded = new ForwardedValues(this, clock);
    DurableFiles.createFolder(folder);
    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** An upload that has not been sealed or closed. */
  public interface Open {
    /** Deletes what it has staged, for good, if a tombstone covers it. */
    void purge(Tombstones tombstones);
  }

  public ForwardedValues forwarded() {
    return forwarded;
  }

  public void opened(Open upload) {
    open.add(upload);
  }

  public void closed(Open upload) {
    open.remove(upload);
  }

  /** Empties erased subjects' uploads, and waits for the gate to settle those that are sealed. */
  public void purge(Tombstones tombstones, Throttle throttle) throws IOException {
    open.forEach(upload -> upload.purge(tombstones));
    forwarded.purge(tombstones);
    for (Path file : MoreFiles.listFiles(folder)) {
      while (!MoreFiles.getFileExtension(file).isEmpty() && Files.exists(file)) {
        throttle.pause();
        forwarded.tidy();
      }
    }
    DurableFiles.sync(folder);
  }

  /** Throws unless so many more bytes fit beside the disk's reserve. */
  void claim(long bytes) throws Upload.NoRoom {
    if (!room.take(folder, bytes)) {
      throw new Upload.NoRoom(folder);
    }
  }

  /**
   * Runs an upload's write or sync. The log is on the same disk, so a failure ends the process as
   * the log's own would, unless it is no fault of the disk.
   */
  <T> T onDisk(Io.Call<T> step) throws IOException {
    writingSinceNanos.put(Thread.currentThread(), System.nanoTime());
    try {
      return step.call();
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains("No space left")) {
        throw new Upload.NoRoom(folder);
      }
      if (!(e instanceof ClosedChannelException)
          && !String.valueOf(e.getMessage()).contains("Too many open files")) {
        Fatal.halt("Cannot write an upload", e);
      }
      throw e;
    } finally {
      writingSinceNanos.remove(Thread.currentThread());
    }
  }

  /** For how long the slowest write or sync under way has taken. */
  public Duration standstill() {
    long now = System.nanoTime();
    return Duration.ofNanos(
        writingSinceNanos.values().stream().mapToLong(since -> now - since).max().orElse(0));
  }

  public Path newPath() {
    return folder.resolve(UUID.randomUUID().toString());
  }

  /** Syncs a finished value, so that a log record may take it over. */
  public static Value.InFile seal(Path file, int crc) throws IOException {
    DurableFiles.sync(file);
    Path sealed = file.resolveSibling(file.getFileName() + "." + HexFormat.of().toHexDigits(crc));
    return new Value.InFile(Files.move(file, sealed), Files.size(sealed), crc);
  }

  /** Removes a value. Should that fail, the next start removes it. */
  public static void discard(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LoggerFactory.getLogger(Staging.class).warn("Cannot remove a staged value", e);
    }
  }
}
