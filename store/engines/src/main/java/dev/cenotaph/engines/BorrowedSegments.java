package dev.cenotaph.engines;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Hard links to the {@link LogSegment}s that hold an engine's values. Each is named by the offset
 * of the first value that was borrowed from it, or else by the next number that is free.
 *
 * <p>A segment also holds whatever else the log took, such as rows that the engine never applied.
 * So a purge does not look inside one. It {@link #cut}s the loans, moves the values that are still
 * wanted into the engine's own files, and drops every segment from before the cut.
 *
 * <p>One thread at a time borrows and cuts. Any may read.
 */
public final class BorrowedSegments implements Closeable {
  public static final String FOLDER = "borrowed";

  /** A shorter value saves too little to be worth a read of its own. */
  private static final int LEAST_BYTES = 32;

  /** A large store has too many files to keep all open. The rest are opened for each read. */
  private static final Semaphore KEPT_OPEN = new Semaphore(2048);

  private final Path folder;
  private final NavigableMap<Long, Link> links = new ConcurrentSkipListMap<>();
  private @Nullable LogSegment offered;
  private final int mostSegments;
  private boolean linked;
  private long newest;

  /** Where a value is in its segment, and its CRC-32C. */
  public record Extent(long position, int length, int checksum) {}

  /** Opens those of an engine's folder. */
  public BorrowedSegments(Path root) throws IOException {
    this(root, Integer.MAX_VALUE);
  }

  /** The same, for an engine that writes its own values while it has this many. */
  public BorrowedSegments(Path root, int mostSegments) throws IOException {
    this.mostSegments = mostSegments;
    folder = root.resolve(FOLDER);
    if (Files.exists(folder)) {
      for (Path file : MoreFiles.listFiles(folder)) {
        links.put(Long.parseLong(String.valueOf(file.getFileName())), new Link(file));
      }
    }
    newest = links.isEmpty() ? 0 : links.lastKey();
  }

  /** Drops the segments that were borrowed for records which a crash has taken from the engine. */
  public void dropAfter(long offset) throws IOException {
    drop(links.tailMap(offset, false));
    newest = Math.min(newest, offset);
  }

  /**
   * Says where in the {@link #newest} segment the put's value will stay, or gives null if the
   * engine must write it.
   */
  public @Nullable Extent borrow(PackedPut put) throws IOException {
    LogSegment segment = put.segment;
    if (segment == null || put.valueLength < LEAST_BYTES) {
      return null;
    }
    if (!segment.equals(offered)) {
      long name = Math.max(put.offset, newest + 1);
      Path file = folder.resolve(Long.toString(name));
      linked = links.size() < mostSegments && segment.linkAs(new LogSegment.Name(file));
      offered = segment;
      if (linked) {
        links.put(name, new Link(file));
        newest = name;
      }
    }
    if (!linked) {
      return null;
    }
    int checksum = Checksum.of(ByteBuffer.wrap(put.bytes, put.valueAt, put.valueLength));
    return new Extent(put.bytesInSegmentAt + put.valueAt, put.valueLength, checksum);
  }

  /** The name of the segment that was borrowed last. For the thread that borrows. */
  public long newest() {
    return newest;
  }

  public boolean isEmpty() {
    return links.isEmpty();
  }

  /** Fills the buffer from a segment, as far as that goes. */
  void read(long name, long position, ByteBuffer into) throws IOException {
    Link link = links.get(name);
    if (link == null) {
      throw new NoSuchFileException(folder + "/" + name);
    }
    link.read(position, into);
  }

  /** Makes the links so far durable, and their values. */
  public void sync() throws IOException {
    Map.Entry<Long, Link> last = links.lastEntry();
    if (last != null) {
      syncNewest(last.getValue().file);
      DurableFiles.sync(folder);
    }
  }

  /**
   * Syncs the segment that an engine borrowed last. The log may have synced its last values only in
   * its node's journal, which the engine must not need. It syncs each segment that it leaves.
   */
  public static void syncNewest(Path link) throws IOException {
    try {
      DurableFiles.sync(link);
    } catch (NoSuchFileException e) {
      // A purge has moved its values and dropped it.
    }
  }

  /** Has later values borrow afresh, from the log as it is then. */
  public void cut() {
    offered = null;
  }

  /** Drops the segments that only rows below this offset can need. Nothing may be reading them. */
  public void dropBelow(long offset) throws IOException {
    Long holder = links.floorKey(offset);
    if (holder != null) {
      drop(links.headMap(holder, false));
    }
  }

  /** The same, for the segments that were there at a {@link #cut}, whose names go up to this. */
  public void dropThroughCut(long name) throws IOException {
    drop(links.headMap(name, true));
  }

  private void drop(Map<Long, Link> unneeded) throws IOException {
    for (Map.Entry<Long, Link> each : unneeded.entrySet()) {
      withdraw(each.getValue());
      BulkFiles.delete(each.getValue().file);
      links.remove(each.getKey());
    }
    if (Files.exists(folder)) {
      DurableFiles.sync(folder);
    }
  }

  /** Waits for a snapshot in progress, and keeps the segment out of the next. */
  private synchronized void withdraw(Link link) throws IOException {
    link.withdrawn = true;
    link.close();
  }

  /**
   * Adds the segments to a snapshot, and copies one that may yet grow. None is dropped between the
   * two steps.
   */
  public synchronized void snapshot(Path root, Io.Action first) throws IOException {
    first.run();
    List<Link> kept = links.values().stream().filter(link -> !link.withdrawn).toList();
    if (kept.isEmpty()) {
      return;
    }
    Path to = root.resolve(FOLDER);
    DurableFiles.createFolder(to);
    Path growing = kept.get(kept.size() - 1).file;
    for (Link link : kept) {
      if (Files.isSameFile(link.file, growing)) {
        BulkFiles.copy(link.file, to.resolve(link.file.getFileName()));
      } else {
        Snapshots.share(link.file, to);
      }
    }
    DurableFiles.sync(to);
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      links.values().forEach(closer::register);
    }
  }

  /** One thread's reader of the values that were borrowed before it was made. */
  public final class Reader {
    /** A value this soon after the last is taken for part of a scan. */
    private static final int NEAR_BYTES = 1024;

    private static final int AHEAD_BYTES = 32 << 10;

    private ByteBuffer window = ByteBuffer.allocate(0);
    private @Nullable Link inWindow;
    private long windowPosition;
    private long lastEnd;

    /**
     * A checked value, whose bytes last until the next call.
     *
     * @param offset its segment's name. In an engine whose offsets only ever rise, its row's will
     *     do.
     */
    public ByteBuffer read(long offset, Extent extent) throws IOException {
      Map.Entry<Long, Link> holder = links.floorEntry(offset);
      if (holder == null) {
        throw new IOException(folder + " has lost the segment with offset " + offset);
      }
      Link link = holder.getValue();
      long end = extent.position() + extent.length();
      boolean onwards = link.equals(inWindow) && extent.position() >= lastEnd;
      if (!onwards || end > windowPosition + window.limit()) {
        boolean near = onwards && extent.position() - lastEnd < NEAR_BYTES;
        load(link, extent.position(), extent.length() + (near ? AHEAD_BYTES : 0));
      }
      lastEnd = end;
      int at = (int) (extent.position() - windowPosition);
      if (at + extent.length() > window.limit()
          || Checksum.of(window, at, at + extent.length()) != extent.checksum()) {
        throw new IOException(link.file + " is damaged at byte " + extent.position());
      }
      return window.slice(at, extent.length());
    }

    private void load(Link link, long position, int length) throws IOException {
      if (window.capacity() < length) {
        window = ByteBuffer.allocate(Math.max(length, NEAR_BYTES));
      }
      inWindow = null;
      link.read(position, window.clear().limit(length));
      window.flip();
      inWindow = link;
      windowPosition = position;
    }
  }

  private static final class Link implements Closeable {
    final Path file;
    boolean withdrawn;
    private volatile @Nullable FileChannel kept;
    private boolean closed;

    Link(Path file) {
      this.file = file;
    }

    /** Fills the buffer, as far as the file goes. */
    void read(long position, ByteBuffer into) throws IOException {
      FileChannel open = kept == null ? keepOpen() : kept;
      if (open != null) {
        fill(into, open, position);
        return;
      }
      try (FileChannel once = FileChannel.open(file, READ)) {
        fill(into, once, position);
      }
    }

    private static void fill(ByteBuffer into, FileChannel from, long position) throws IOException {
      for (int read = 0; read >= 0 && into.hasRemaining(); ) {
        read = from.read(into, position + into.position());
      }
    }

    private synchronized @Nullable FileChannel keepOpen() throws IOException {
      if (kept == null && !closed && KEPT_OPEN.tryAcquire()) {
        try {
          kept = FileChannel.open(file, READ);
        } catch (IOException e) {
          KEPT_OPEN.release();
          throw e;
        }
      }
      return kept;
    }

    @Override
    public synchronized void close() throws IOException {
      closed = true;
      try (FileChannel open = kept) {
        if (open != null) {
          kept = null;
          KEPT_OPEN.release();
        }
      }
    }
  }
}
