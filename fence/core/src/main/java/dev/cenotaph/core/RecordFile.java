package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed records, for one thread. It starts with a line that names its format and
 * version; each record is a length, a CRC-32C and the bytes. Opening cuts off a torn tail.
 */
public final class RecordFile implements AutoCloseable {
  private static final int FRAME_BYTES = 8;

  private final Disk.File file;
  private final long start;

  /** Throws {@link IllegalStateException} if the file has another version of the format. */
  public RecordFile(Disk.File file, String format, int version) {
    this.file = file;
    String header = "cenotaph " + format + " " + version + "\n";
    start = header.length();
    String found = new String(file.read(0, (int) Math.min(start, file.size())), US_ASCII);
    if (found.equals(header)) {
      long end = start;
      for (byte[] record; (record = read(end)) != null; ) {
        end = after(end, record);
      }
      file.truncate(end);
    } else if (file.size() > start) {
      throw new IllegalStateException(
          "Expected version " + version + " of the " + format + ", but found: " + found.trim());
    } else {
      file.truncate(0);
      file.append(header.getBytes(US_ASCII));
      file.sync();
    }
  }

  /** The offset of the first record. */
  public long start() {
    return start;
  }

  /** The offset after the last record. */
  public long end() {
    return file.size();
  }

  /** The offset that follows a record read at {@code offset}. */
  public static long after(long offset, byte[] record) {
    return offset + FRAME_BYTES + record.length;
  }

  /** The record at an offset, or null if no whole one starts there. */
  public byte @Nullable [] read(long offset) {
    if (offset + FRAME_BYTES > file.size()) {
      return null;
    }
    byte[] frame = file.read(offset, FRAME_BYTES);
    int length = ByteBuffer.wrap(frame).getInt();
    if (length < 0 || offset + FRAME_BYTES + length > file.size()) {
      return null;
    }
    byte[] record = file.read(offset + FRAME_BYTES, length);
    return Arrays.equals(frame, frame(record)) ? record : null;
  }

  /** Appends a record and syncs it. After a failure, {@link #cutTo} the earlier end. */
  public void appendDurably(byte[] record) {
    file.append(
        ByteBuffer.allocate(FRAME_BYTES + record.length).put(frame(record)).put(record).array());
    file.sync();
  }

  /** Durably drops the records from {@code offset} on. */
  public void cutTo(long offset) {
    file.truncate(offset);
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  /** The checksum covers the length, so that a run of zeros is not a record. */
  private static byte[] frame(byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES).putInt(record.length);
    CRC32C crc = new CRC32C();
    crc.update(frame.array(), 0, Integer.BYTES);
    crc.update(record);
    return frame.putInt((int) crc.getValue()).array();
  }
}
