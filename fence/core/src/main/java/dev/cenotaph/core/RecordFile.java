package dev.cenotaph.core;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Iterators;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed records, for one thread. It starts with a line that names its format and
 * version; each record is a length, a CRC-32C and the bytes. Opening cuts off a torn tail, as
 * {@link RecordScan} defines it, and leaves damage in place for the reader to meet.
 */
public final class RecordFile implements AutoCloseable {
  private static final int FRAME_BYTES = 8;
  private static final int CHECKSUM_AT = 4;
  private static final int PIECE_BYTES = 1 << 16;
  private static final byte[] SYNC_MARK = framed(new byte[0]);

  private static final Framing FRAMING =
      new Framing() {
        @Override
        public int headerBytes() {
          return FRAME_BYTES;
        }

        @Override
        public long length(ByteBuffer bytes, int at) {
          return FRAME_BYTES + Integer.toUnsignedLong(bytes.getInt(at));
        }

        /** The checksum covers the length, so that a run of zeros is not a record. */
        @Override
        public boolean isSound(ByteBuffer record) {
          return Checksum.holds(record, 0, record.limit(), CHECKSUM_AT);
        }
      };

  /**
   * A stretch of the file.
   *
   * @param bytes a record, or if {@code damaged}, what now stands in the place of one or more
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Entry(byte[] bytes, boolean damaged, long end) {}

  private final Disk.File file;
  private final byte[] header;
  private boolean torn;

  /** Throws {@link IllegalStateException} if the file has another version of the format. */
  public RecordFile(Disk.File file, String format, int version) {
    this.file = file;
    header = checkedHeader(file, format, version);
    if (file.size() <= start()) {
      clear();
    } else {
      cutTornTail();
    }
  }

  /** The contents of a file that holds one record, and is synced before it gets its name. */
  public static byte[] ofOne(String format, int version, byte[] record) {
    byte[] header = header(format, version);
    byte[] framed = framed(record);
    return ByteBuffer.allocate(header.length + framed.length).put(header).put(framed).array();
  }

  /** The same file for a record that is never held whole. It is produced three times instead. */
  public static Contents ofOne(String format, int version, Contents record) {
    return out -> {
      CountingOutputStream counted = new CountingOutputStream(OutputStream.nullOutputStream());
      record.writeTo(counted);
      byte[] length = Ints.toByteArray(Math.toIntExact(counted.getCount()));
      CRC32C checksum = new CRC32C();
      checksum.update(length);
      record.writeTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
      out.write(header(format, version));
      out.write(length);
      out.write(Ints.toByteArray((int) checksum.getValue()));
      record.writeTo(out);
    };
  }

  /** The record of a file made by {@link #ofOne}, or null if any of its bytes is damaged. */
  public static byte @Nullable [] readOne(Disk.File file, String format, int version) {
    byte[] header = checkedHeader(file, format, version);
    ByteBuffer record = recordAt(scan(file, file.size()), header.length);
    return record == null || !startsWith(file, header) ? null : payload(record);
  }

  /** The same record as a stream, which lasts while the file is open. The file is read twice. */
  public static @Nullable InputStream streamOne(Disk.File file, String format, int version)
      throws IOException {
    byte[] header = checkedHeader(file, format, version);
    long start = header.length + (long) FRAME_BYTES;
    if (file.size() < start || !startsWith(file, header)) {
      return null;
    }
    ByteBuffer frame = ByteBuffer.wrap(file.read(header.length, FRAME_BYTES));
    long end = header.length + FRAMING.length(frame, 0);
    if (end > file.size()) {
      return null;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(frame.slice(0, CHECKSUM_AT));
    ByteStreams.exhaust(new CheckedInputStream(stream(file, start, end), checksum));
    return (int) checksum.getValue() == frame.getInt(CHECKSUM_AT) ? stream(file, start, end) : null;
  }

  /** Whether the file's first line names this version of the format. */
  public static boolean hasVersion(Disk.File file, String format, int version) {
    return startsWith(file, header(format, version));
  }

  private static InputStream stream(Disk.File file, long start, long end) {
    Iterator<ByteArrayInputStream> pieces =
        LongStream.iterate(start, at -> at < end, at -> at + PIECE_BYTES)
            .mapToObj(at -> file.read(at, (int) Math.min(PIECE_BYTES, end - at)))
            .map(ByteArrayInputStream::new)
            .iterator();
    return new SequenceInputStream(Iterators.asEnumeration(pieces));
  }

  /** The offset of the first record. */
  public long start() {
    return header.length;
  }

  /** The offset after the last record. */
  public long end() {
    return file.size();
  }

  /** Whether opening it cut anything off. */
  public boolean wasTorn() {
    return torn;
  }

  /** The next record or damage between two offsets, all of it synced, or null if there is none. */
  public @Nullable Entry next(long offset, long end) {
    RecordScan scan = scan(file, end);
    for (long at = offset; at < end; at += SYNC_MARK.length) {
      long from = at;
      ByteBuffer record = recordAt(scan, at);
      long after = record == null ? Io.call(() -> scan.recordAfter(from)) : at + record.limit();
      // Only a sync mark is this short, so its loss costs nothing.
      if (after - at > SYNC_MARK.length) {
        return record == null
            ? new Entry(file.read(at, Math.toIntExact(after - at)), true, after)
            : new Entry(payload(record), false, after);
      }
    }
    return null;
  }

  /** Appends a record and syncs it. After a failure, {@link #cutTo} the earlier end. */
  public void appendDurably(byte[] record) {
    checkArgument(record.length > 0, "An empty record would be taken for a sync mark");
    file.append(framed(record));
    file.sync();
    file.append(SYNC_MARK);
  }

  /** Ends the file in a durable sync mark, so that no crash or opening changes its length. */
  public void sync() {
    if (end() > start()
        && !Arrays.equals(file.read(end() - SYNC_MARK.length, SYNC_MARK.length), SYNC_MARK)) {
      file.append(SYNC_MARK);
    }
    file.sync();
  }

  /** Durably drops the records from {@code offset} on. */
  public void cutTo(long offset) {
    file.truncate(offset);
    file.sync();
  }

  /** Durably drops every record, and mends the first line if that is damaged. */
  public void clear() {
    if (startsWith(file, header)) {
      cutTo(start());
    } else {
      cutTo(0);
      file.append(header);
      file.sync();
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** Also syncs and marks what a killed process, or a failed sync, left to the page cache. */
  private void cutTornTail() {
    RecordScan scan = scan(file, file.size());
    // The last record and the marks around it. All before them was synced before they were written.
    AtomicLong unsure = new AtomicLong();
    Predicate<ByteBuffer> measure =
        record -> {
          boolean mark = record.limit() == SYNC_MARK.length;
          unsure.set(record.limit() + (mark ? unsure.get() : SYNC_MARK.length));
          return true;
        };
    RecordScan.End end = Io.call(() -> scan.walk(start(), measure));
    while (end.damaged()) {
      long gap = end.position();
      end = Io.call(() -> scan.walk(scan.recordAfter(gap), measure));
    }
    torn = end.position() < file.size();
    file.rewrite(Math.max(0, end.position() - unsure.get()), end.position());
    cutTo(end.position());
    try {
      sync();
    } catch (UncheckedIOException full) {
      // The records can be read without a mark, and reading them may be what frees the disk.
      cutTo(end.position());
    }
  }

  private static RecordScan scan(Disk.File file, long size) {
    return new RecordScan(FRAMING, (at, length) -> ByteBuffer.wrap(file.read(at, length)), size);
  }

  private static @Nullable ByteBuffer recordAt(RecordScan scan, long position) {
    return Io.call(() -> Optional.ofNullable(scan.recordAt(position))).orElse(null);
  }

  private static byte[] header(String format, int version) {
    return ("cenotaph " + format + " " + version + "\n").getBytes(US_ASCII);
  }

  /** A first line that names no version is torn or damaged, and hides none of the records. */
  private static byte[] checkedHeader(Disk.File file, String format, int version) {
    byte[] header = header(format, version);
    String found = new String(file.read(0, (int) Math.min(header.length, file.size())), US_ASCII);
    checkState(
        startsWith(file, header)
            || !found.matches(Pattern.quote("cenotaph " + format) + " \\d+\n?")
            || file.size() <= header.length,
        "Expected version %s of the %s, but found: %s",
        version,
        format,
        found.trim());
    return header;
  }

  private static boolean startsWith(Disk.File file, byte[] header) {
    return file.size() >= header.length && Arrays.equals(file.read(0, header.length), header);
  }

  private static byte[] framed(byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES + record.length);
    frame.putInt(record.length).putInt(0).put(record);
    Checksum.put(frame, 0, frame.limit(), CHECKSUM_AT);
    return frame.array();
  }

  private static byte[] payload(ByteBuffer record) {
    byte[] payload = new byte[record.limit() - FRAME_BYTES];
    record.get(FRAME_BYTES, payload);
    return payload;
  }
}
