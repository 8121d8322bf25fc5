package dev.cenotaph.store.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one segment: a header, frames at multiples of 8 bytes, then perhaps zeros.
 *
 * <pre>
 * header: magic:4 version:4 log id:8 sequence:8
 * frame:  magic:4 length:4 after:8 last:8 fence position:8 records' CRC:4 header's CRC:4 records
 * </pre>
 *
 * <p>A frame header's CRC also covers the log id, which no client knows, so the bytes of a value
 * cannot pass for a frame.
 */
final class SegmentFile implements Closeable {
  static final int FIRST_FRAME = 24;
  static final int FRAME_HEADER_BYTES = 40;
  static final int ALIGNMENT = 8;

  private static final int MAGIC = 0x43454e4c;
  private static final int VERSION = 1;
  private static final int FRAME_MAGIC = 0xf7a3e0c1;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int ZEROS_PER_SYNC = 1 << 20;

  /** A frame header whose checksum holds, and where it is. */
  record Header(long position, int length, long after, long last, long fencePosition, int crc) {
    long end() {
      return position + padded(length);
    }
  }

  private final Path path;
  private final long logId;
  private final FileChannel channel;

  private SegmentFile(Path path, long logId, FileChannel channel) {
    this.path = path;
    this.logId = logId;
    this.channel = channel;
  }

  static Path path(Path folder, long sequence) {
    return folder.resolve("%016d.log".formatted(sequence));
  }

  /** Creates a segment of written zeros, so that syncing a frame later changes no metadata. */
  static void create(Path folder, long logId, long sequence, long bytes) throws IOException {
    Path draft = folder.resolve("segment.new");
    try (var file =
        new SegmentFile(draft, logId, FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE))) {
      ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, bytes));
      for (long at = 0; at < bytes; at += zeros.capacity()) {
        file.write(zeros.clear(), at);
        // Small steps keep the disk's queue short for the syncs that clients wait on.
        if (at > 0 && at % ZEROS_PER_SYNC == 0) {
          file.sync();
        }
      }
      file.writeHeader(sequence);
      file.sync();
    }
    DurableFiles.rename(draft, path(folder, sequence));
  }

  /** A segment with no frames and no zeros, under any name. */
  static SegmentFile draft(Path path, long logId, long sequence) throws IOException {
    var file = new SegmentFile(path, logId, FileChannel.open(path, CREATE_NEW, WRITE));
    try {
      file.writeHeader(sequence);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private void writeHeader(long sequence) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(FIRST_FRAME);
    write(header.putInt(MAGIC).putInt(VERSION).putLong(logId).putLong(sequence).flip(), 0);
  }

  static SegmentFile open(Path folder, long logId, long sequence) throws IOException {
    Path path = path(folder, sequence);
    var file = new SegmentFile(path, logId, FileChannel.open(path, READ, WRITE));
    try {
      file.checkHeader(sequence);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private void checkHeader(long sequence) throws IOException {
    ByteBuffer header = read(0, FIRST_FRAME);
    if (header.limit() < FIRST_FRAME || header.getInt() != MAGIC) {
      throw damagedAt(0);
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new IOException(path + ": this release reads format " + VERSION + ", not " + version);
    }
    if (header.getLong() != logId || header.getLong() != sequence) {
      throw new LogDamagedException(path + " does not belong at this place in this log");
    }
  }

  /** The header at this position, or null if there is no sound one. */
  @Nullable Header header(long position) throws IOException {
    ByteBuffer bytes = read(position, FRAME_HEADER_BYTES);
    if (bytes.limit() < FRAME_HEADER_BYTES
        || bytes.getInt() != FRAME_MAGIC
        || bytes.getInt(FRAME_HEADER_BYTES - Integer.BYTES) != headerCrc(bytes)) {
      return null;
    }
    return new Header(
        position,
        bytes.getInt(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getInt());
  }

  /** The header's frame, or null if its records are cut short or changed. */
  @Nullable Frame frame(Header header) throws IOException {
    ByteBuffer records = read(header.position() + FRAME_HEADER_BYTES, header.length());
    if (records.limit() < header.length() || crc(records) != header.crc()) {
      return null;
    }
    return new Frame(
        header.after(),
        header.last(),
        header.fencePosition(),
        UnsafeByteOperations.unsafeWrap(records));
  }

  /** Whether a sound frame header lies anywhere past this position. */
  boolean hasFrameBeyond(long position) throws IOException {
    for (long start = position + ALIGNMENT; start < size(); start += BLOCK_BYTES) {
      ByteBuffer block = read(start, BLOCK_BYTES);
      for (int i = 0; i + Integer.BYTES <= block.limit(); i += ALIGNMENT) {
        if (block.getInt(i) == FRAME_MAGIC && header(start + i) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Writes a frame in one call.
   *
   * @param buffer room for the header, then the records, then room for padding; the header's
   *     checksum is worked out here
   */
  void writeFrame(byte[] buffer, Header header) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(buffer, 0, padded(header.length()));
    frame.putInt(FRAME_MAGIC).putInt(header.length());
    frame.putLong(header.after()).putLong(header.last()).putLong(header.fencePosition());
    frame.putInt(header.crc()).putInt(headerCrc(frame));
    Arrays.fill(buffer, FRAME_HEADER_BYTES + header.length(), frame.limit(), (byte) 0);
    write(frame.rewind(), header.position());
  }

  /** Adds a frame at the end of a {@link #draft}, and returns the new end. */
  long append(Frame frame) throws IOException {
    int length = frame.records().size();
    byte[] buffer = new byte[padded(length)];
    frame.records().copyTo(buffer, FRAME_HEADER_BYTES);
    int crc = crc(ByteBuffer.wrap(buffer, FRAME_HEADER_BYTES, length));
    var header =
        new Header(size(), length, frame.after(), frame.last(), frame.fencePosition(), crc);
    writeFrame(buffer, header);
    return header.end();
  }

  long size() throws IOException {
    return channel.size();
  }

  void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  void sync() throws IOException {
    channel.force(false);
  }

  LogDamagedException damagedAt(long position) {
    return new LogDamagedException(path + " is damaged at byte " + position);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  private int headerCrc(ByteBuffer frame) {
    return crc(frame.slice(0, FRAME_HEADER_BYTES - Integer.BYTES)) ^ Long.hashCode(logId);
  }

  private static int padded(int length) {
    return (FRAME_HEADER_BYTES + length + ALIGNMENT - 1) & -ALIGNMENT;
  }

  /** Reads as much of the range as the file has. */
  private ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    int read = 0;
    while (buffer.hasRemaining() && read >= 0) {
      read = channel.read(buffer, position + buffer.position());
    }
    return buffer.flip();
  }

  private void write(ByteBuffer buffer, long position) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
  }
}
