package dev.cenotaph.store.log;

import com.google.common.base.Strings;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Framing;
import dev.cenotaph.core.RecordScan;
import dev.cenotaph.core.Syncs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one segment: a header, frames at multiples of 8 bytes, then perhaps zeros, or what
 * the file held as an earlier segment.
 *
 * <pre>
 * header: magic:4 version:4 log id:8 sequence:8
 * frame:  magic:4 length:4 after:8 last:8 fence position:8 records' CRC:4 header's CRC:4 records
 * </pre>
 *
 * <p>A frame header's CRC also covers the log id, which no client knows, so the bytes of a value
 * cannot pass for a frame. From version 3 it covers the sequence too, so neither can the frames
 * that a reused file still holds. A frame that holds no offsets is a sync mark; see {@link
 * RecordScan}.
 *
 * <p>A frame that is written before the previous one is synced has another magic number, since it
 * does not show that the frames before it were synced.
 */
final class SegmentFile implements AutoCloseable, Framing {
  static final int FIRST_FRAME = 24;
  static final int FRAME_HEADER_BYTES = 40;
  static final int ALIGNMENT = 8;

  private static final int MAGIC = 0x43454e4c;

  /**
   * Version 1 has no records of refused writes, until a later release appends to its last segment.
   */
  private static final int VERSION = 3;

  /** From here on the header has the sequence inverted, so that damage to the version shows. */
  private static final int FIRST_REUSABLE_VERSION = 3;

  private static final int FRAME_MAGIC = 0xf7a3e0c1;
  private static final int JOINED_FRAME_MAGIC = 0xf7a3e0c2;
  private static final Pattern NAME = Pattern.compile("(\\d{16})\\.log");
  private static final byte[] PADDING = new byte[ALIGNMENT];
  private static final int LOG_ID_AT = 8;
  private static final int LENGTH_AT = 4;
  private static final int RECORDS_CRC_AT = 32;
  private static final int HEADER_CRC_AT = 36;
  private static final int BLOCK_BYTES = 64 << 10;

  /** A frame header whose checksum holds, and where it is. */
  record Header(long position, int length, long after, long last, long fencePosition, int crc) {
    long end() {
      return position + padded(length);
    }
  }

  private final Disk folder;
  private final String name;
  private final long logId;
  private final long sequence;
  private Disk.File file;
  private int version = VERSION;

  private SegmentFile(Disk folder, String name, long logId, long sequence, Disk.File file) {
    this.sequence = sequence;
    this.folder = folder;
    this.name = name;
    this.logId = logId;
    this.file = file;
  }

  static String name(long sequence) {
    return Strings.padStart(Long.toString(sequence), 16, '0') + ".log";
  }

  static OptionalLong sequenceIn(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? OptionalLong.of(Long.parseLong(parts.group(1))) : OptionalLong.empty();
  }

  /** Creates a segment that has only its header. */
  static void create(Disk folder, long logId, long sequence) {
    String draft = "segment.new";
    try (var segment = new SegmentFile(folder, draft, logId, sequence, folder.draft(draft))) {
      segment.writeHeader();
      segment.sync();
    }
    folder.rename(draft, name(sequence));
  }

  /** Makes an empty segment of a file that was an earlier one. */
  static void reuse(Disk folder, String retired, long logId, long sequence, long bytes) {
    try (var segment =
        new SegmentFile(folder, retired, logId, sequence, folder.openUnsynced(retired))) {
      segment.truncate(Math.min(bytes, segment.size()));
      // A write to part of a page that has left the cache would wait for that page to be read.
      for (long at = 0; at < segment.size(); at += BLOCK_BYTES) {
        segment.file.readUpTo(at, BLOCK_BYTES);
      }
      segment.writeHeader();
      segment.sync();
    }
    folder.rename(retired, name(sequence));
  }

  /** A segment with no frames and no zeros, under any name. */
  static SegmentFile draft(Disk folder, String name, long logId, long sequence) {
    var segment = new SegmentFile(folder, name, logId, sequence, folder.draft(name));
    try {
      segment.writeHeader();
      return segment;
    } catch (RuntimeException e) {
      segment.close();
      throw e;
    }
  }

  private void writeHeader() {
    ByteBuffer header = ByteBuffer.allocate(FIRST_FRAME);
    file.write(header.putInt(MAGIC).putInt(VERSION).putLong(logId).putLong(~sequence).flip(), 0);
  }

  static SegmentFile open(Disk folder, long logId, long sequence) throws IOException {
    String name = name(sequence);
    Disk.File file = folder.openExisting(name);
    if (file == null) {
      throw new LogDamagedException(folder + "/" + name + " is missing");
    }
    var segment = new SegmentFile(folder, name, logId, sequence, file);
    try {
      segment.checkHeader();
      return segment;
    } catch (IOException | RuntimeException e) {
      segment.close();
      throw e;
    }
  }

  /** Opens a segment as one of the log that its header names. Gives null for any other name. */
  static @Nullable SegmentFile openOfAnyLog(Disk folder, String name) throws IOException {
    OptionalLong sequence = sequenceIn(name);
    try (Disk.File file = sequence.isEmpty() ? null : folder.openExisting(name)) {
      if (file == null) {
        return null;
      }
      ByteBuffer logId = file.readUpTo(LOG_ID_AT, Long.BYTES);
      return open(folder, logId.limit() < Long.BYTES ? 0 : logId.getLong(), sequence.getAsLong());
    }
  }

  private void checkHeader() throws IOException {
    ByteBuffer header = file.readUpTo(0, FIRST_FRAME);
    if (header.limit() < FIRST_FRAME) {
      throw damagedAt(0);
    }
    int magic = header.getInt();
    version = header.getInt();
    boolean belongs =
        header.getLong() == logId && header.getLong() == (coversSequence() ? ~sequence : sequence);
    // The header has no checksum, but that of a frame shows just as well where the file belongs.
    if (version == VERSION && ((magic == MAGIC && belongs) || header(FIRST_FRAME) != null)) {
      return;
    }
    if (magic != MAGIC) {
      throw damagedAt(0);
    }
    if (version < 1 || version > VERSION) {
      // A later format comes with a later format of the history, which has a checksum.
      throw new LogDamagedException(
          path() + " is damaged: this release reads formats 1 to " + VERSION + ", not " + version);
    }
    if (!belongs) {
      throw new LogDamagedException(path() + " does not belong at this place in this log");
    }
  }

  /** The header at this position, or null if there is no sound one. */
  @Nullable Header header(long position) {
    ByteBuffer bytes = file.readUpTo(position, FRAME_HEADER_BYTES);
    return bytes.limit() < FRAME_HEADER_BYTES || length(bytes, 0) < 0
        ? null
        : parseHeader(bytes, position);
  }

  /** The first sound header at this position or beyond it, or null if there is none. */
  @Nullable Header firstHeaderFrom(long position) {
    Header found = header(position);
    for (long start = position; found == null && start < size(); start += BLOCK_BYTES) {
      ByteBuffer block = file.readUpTo(start, BLOCK_BYTES + FRAME_HEADER_BYTES);
      for (int at = 0; found == null && at + FRAME_HEADER_BYTES <= block.limit(); at += ALIGNMENT) {
        found = length(block, at) < 0 ? null : header(start + at);
      }
    }
    return found;
  }

  private static Header parseHeader(ByteBuffer frame, long position) {
    ByteBuffer bytes = frame.duplicate().position(LENGTH_AT);
    return new Header(
        position,
        bytes.getInt(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        bytes.getInt());
  }

  /** The header's frame, or null if its records are cut short or changed. */
  @Nullable Frame frame(Header header) {
    ByteBuffer records = file.readUpTo(header.position() + FRAME_HEADER_BYTES, header.length());
    if (records.limit() < header.length() || Checksum.of(records) != header.crc()) {
      return null;
    }
    return new Frame(
        header.after(),
        header.last(),
        header.fencePosition(),
        UnsafeByteOperations.unsafeWrap(records));
  }

  /** Where the frames that continue from an offset end, and the last offset in them. */
  SegmentIndex.Tail scan(long sequence, long after) throws IOException {
    long[] offset = {after};
    long[] lastSyncBytes = {0};
    RecordScan.End end =
        new RecordScan(this, file::readUpTo, size())
            .walk(
                FIRST_FRAME,
                frame -> {
                  Header header = parseHeader(frame, 0);
                  boolean follows = header.after() == offset[0] && header.last() > offset[0];
                  if (follows) {
                    offset[0] = header.last();
                    lastSyncBytes[0] =
                        (followsSync(frame, 0) ? 0 : lastSyncBytes[0]) + padded(header.length());
                  }
                  return follows;
                });
    return new SegmentIndex.Tail(
        sequence,
        end.position(),
        lastSyncBytes[0],
        offset[0],
        end.damaged() ? damagedAt(end.position()) : null);
  }

  /** Whether a sound frame header lies anywhere past this position. */
  boolean hasFrameBeyond(long position) throws IOException {
    long size = size();
    return new RecordScan(this, file::readUpTo, size).recordAfter(position) < size;
  }

  @Override
  public int headerBytes() {
    return FRAME_HEADER_BYTES;
  }

  @Override
  public int alignment() {
    return ALIGNMENT;
  }

  @Override
  public long length(ByteBuffer bytes, int at) {
    int magic = bytes.getInt(at);
    boolean sound =
        (magic == FRAME_MAGIC || magic == JOINED_FRAME_MAGIC)
            && bytes.getInt(at + HEADER_CRC_AT) == headerCrc(bytes, at);
    return sound ? FRAME_HEADER_BYTES + (long) bytes.getInt(at + LENGTH_AT) : -1;
  }

  @Override
  public boolean checksHeaders() {
    return true;
  }

  @Override
  public boolean followsSync(ByteBuffer bytes, int at) {
    return bytes.getInt(at) == FRAME_MAGIC;
  }

  @Override
  public boolean isSound(ByteBuffer frame) {
    return frame.getInt(RECORDS_CRC_AT) == Checksum.of(frame, FRAME_HEADER_BYTES, frame.limit());
  }

  /**
   * Says that the frames before a position, through an offset, are synced. A frame may replace it.
   */
  void writeSyncMark(long position, long offset) {
    ByteBuffer mark = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    put(FRAME_MAGIC, new Header(position, 0, offset, offset, 0, 0), mark);
    file.write(mark.flip(), position);
  }

  private void put(int magic, Header header, ByteBuffer into) {
    int at = into.position();
    into.putInt(magic).putInt(header.length());
    into.putLong(header.after()).putLong(header.last()).putLong(header.fencePosition());
    into.putInt(header.crc()).putInt(headerCrc(into, at));
  }

  /**
   * Writes frames that one sync will cover, and returns the room that they took.
   *
   * @param afterSync whether all the frames before them are synced
   */
  int write(List<Frame> frames, long position, boolean afterSync, FrameBuffer memory) {
    int bytes = 0;
    for (Frame frame : frames) {
      bytes += padded(frame.records().size());
    }
    ByteBuffer buffer = memory.withRoomFor(bytes);
    for (Frame frame : frames) {
      int at = buffer.position();
      int length = frame.records().size();
      frame.records().copyTo(buffer.position(at + FRAME_HEADER_BYTES));
      int crc = Checksum.of(buffer, at + FRAME_HEADER_BYTES, buffer.position());
      buffer.put(PADDING, 0, at + padded(length) - buffer.position());
      var header = new Header(at, length, frame.after(), frame.last(), frame.fencePosition(), crc);
      put(at == 0 && afterSync ? FRAME_MAGIC : JOINED_FRAME_MAGIC, header, buffer.position(at));
      buffer.position(at + padded(length));
    }
    file.write(buffer.flip(), position);
    return bytes;
  }

  /** Whether a write is of frames, and not of zeros or a sync mark, which later frames replace. */
  static boolean beginsWithFrame(ByteBuffer write) {
    if (write.remaining() < FRAME_HEADER_BYTES) {
      return false;
    }
    Header header = parseHeader(write.slice(), 0);
    return header.last() > header.after();
  }

  /** Lengthens the file with zeros, unless its syncs go to the node's journal and gain nothing. */
  void addZeros(long bytes) {
    if (bytes > 0 && !file.prefersSyncsAside()) {
      file.write(ByteBuffer.allocate(Math.toIntExact(bytes)), size());
    }
  }

  /** Adds a frame at the end of a {@link #draft}, and returns the new end. */
  long append(Frame frame) {
    write(List.of(frame), size(), true, new FrameBuffer());
    return size();
  }

  /** Repeats a write of which the journal has kept a copy. */
  void restore(ByteBuffer bytes, long position) {
    file.write(bytes, position);
  }

  /** See {@link SharedSyncs#cover}. */
  void shareSyncs(SharedSyncs with) {
    file = with.cover(file, logId, sequence);
  }

  void rewrite(long from, long to) {
    file.rewrite(from, to);
  }

  long size() {
    return file.size();
  }

  void truncate(long size) {
    file.truncate(size);
  }

  /** Durably removes whatever lies past a position. */
  void clearFrom(long position) {
    truncate(Math.min(position, size()));
    sync();
  }

  void sync() {
    file.sync();
  }

  /** See {@link Syncs#write}. */
  void writeThrough(Syncs syncs, Runnable write, Runnable then) {
    syncs.write(file, write, then);
  }

  LogDamagedException damagedAt(long position) {
    return new LogDamagedException(path() + " is damaged at byte " + position);
  }

  @Override
  public void close() {
    file.close();
  }

  private int headerCrc(ByteBuffer bytes, int at) {
    return Checksum.of(bytes, at, at + HEADER_CRC_AT)
        ^ Long.hashCode(logId)
        ^ (coversSequence() ? (int) sequence : 0);
  }

  private boolean coversSequence() {
    return version >= FIRST_REUSABLE_VERSION;
  }

  static int padded(int length) {
    return (FRAME_HEADER_BYTES + length + ALIGNMENT - 1) & -ALIGNMENT;
  }

  private String path() {
    return folder + "/" + name;
  }
}
