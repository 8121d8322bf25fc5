package dev.cenotaph.engines;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/**
 * A checksum of each of the {@link BorrowedSegments}, as far as its last borrowed value. An engine
 * whose rows are in another order than the log's can so check its values without seeking each.
 *
 * <p>One thread at a time calls {@link #borrowed} and {@link #catchUp}. Any may call the rest.
 */
public final class SegmentSums {
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int READ_BYTES = 128 << 10;

  private record Sum(long end, int checksum) {}

  private final Path folder;
  private final BorrowedSegments segments;
  private final NavigableMap<Long, Sum> sums = new ConcurrentSkipListMap<>();
  private final CRC32C running = new CRC32C();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long segment = -1;
  private long summed;
  private long wanted;

  public SegmentSums(Path folder, BorrowedSegments segments) throws IOException {
    this.folder = folder;
    this.segments = segments;
    byte[] saved = cell(folder).read();
    for (var in = ByteBuffer.wrap(saved == null ? new byte[0] : saved); in.hasRemaining(); ) {
      sums.put(in.getLong(), new Sum(in.getLong(), in.getInt()));
    }
  }

  /** Notes a value. Within a segment, each lies beyond the one before. */
  public void borrowed(long inSegment, BorrowedSegments.Extent value) throws IOException {
    if (inSegment != segment) {
      catchUp();
      segment = inSegment;
      summed = 0;
      running.reset();
    }
    wanted = value.position() + value.length();
  }

  /** Sums what has been noted, while the log has only just written or checked those pages. */
  public void catchUp() throws IOException {
    if (summed < wanted) {
      buffer = buffer.capacity() == 0 ? ByteBuffer.allocate(READ_BYTES) : buffer;
      add(segment, summed, wanted, buffer, running);
      summed = wanted;
      sums.put(segment, new Sum(summed, (int) running.getValue()));
    }
  }

  /** Reads every segment. If this is false, the damage may still lie in bytes that no row needs. */
  public boolean hold() throws IOException {
    ByteBuffer piece = ByteBuffer.allocate(READ_BYTES);
    for (Map.Entry<Long, Sum> each : sums.entrySet()) {
      var found = new CRC32C();
      try {
        add(each.getKey(), 0, each.getValue().end(), piece, found);
      } catch (NoSuchFileException lost) {
        return false;
      }
      if ((int) found.getValue() != each.getValue().checksum()) {
        return false;
      }
    }
    return true;
  }

  /** Durably forgets the segments with names up to this one, before they are dropped. */
  public void forgetThrough(long name) throws IOException {
    sums.headMap(name, true).clear();
    save();
  }

  public void save() throws IOException {
    saveIn(folder);
  }

  /** A folder that has never borrowed gets no file. */
  public synchronized void saveIn(Path root) throws IOException {
    Map<Long, Sum> now = new TreeMap<>(sums);
    if (!now.isEmpty() || cell(root).exists()) {
      ByteBuffer out = ByteBuffer.allocate(now.size() * ENTRY_BYTES);
      now.forEach((name, sum) -> out.putLong(name).putLong(sum.end()).putInt(sum.checksum()));
      cell(root).write(out.array());
    }
  }

  private void add(long name, long from, long to, ByteBuffer piece, CRC32C crc) throws IOException {
    for (long at = from; at < to; at += READ_BYTES) {
      segments.read(name, at, piece.clear().limit((int) Math.min(READ_BYTES, to - at)));
      crc.update(piece.flip());
    }
  }

  private static RecordCell cell(Path root) {
    return new RecordCell(root, "borrowed-sums", 1);
  }
}
