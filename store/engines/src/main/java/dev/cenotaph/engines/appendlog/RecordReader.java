package dev.cenotaph.engines.appendlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The format of a segment's records, and one thread's reader of them. A record is a CRC-32C of the
 * rest, its length, the offset, the generation, the lengths of subject and key, and then the
 * subject, key and value.
 */
final class RecordReader {
  private static final int LENGTH_AT = 4;
  private static final int OFFSET_AT = 8;
  private static final int GENERATION_AT = 16;
  private static final int SUBJECT_LENGTH_AT = 24;
  private static final int KEY_LENGTH_AT = 25;
  private static final int HEADER_BYTES = 26;

  static final int MAX_BYTES = HEADER_BYTES + 2 * Ids.MAX_LENGTH + Limits.VALUE_BYTES;

  /** How much to read at once for records that lie far apart, and for neighbours. */
  static final int SPARSE_BYTES = 512;

  static final int DENSE_BYTES = 32 << 10;

  private final SharedFile file;
  private final int end;
  private final int windowBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowPosition;

  /** Where the current record is in the window. */
  private int at;

  RecordReader(SharedFile file, int end, int windowBytes) {
    this.file = file;
    this.end = end;
    this.windowBytes = windowBytes;
  }

  /** Adds a record to a buffer that has an array of its own, and returns the record's length. */
  @SuppressWarnings("ByteBufferBackingArray")
  static int encode(PackedPut put, ByteBuffer out) {
    int start = out.position();
    int subjectAt = start + HEADER_BYTES;
    int keyAt = subjectAt + put.subjectLength;
    int valueAt = keyAt + put.keyLength;
    int end = valueAt + put.valueLength;
    out.position(end).putInt(start + LENGTH_AT, end - start);
    out.putLong(start + OFFSET_AT, put.offset).putLong(start + GENERATION_AT, put.generation);
    byte[] bytes = out.array();
    bytes[start + SUBJECT_LENGTH_AT] = (byte) put.subjectLength;
    bytes[start + KEY_LENGTH_AT] = (byte) put.keyLength;
    System.arraycopy(put.bytes, put.subjectAt, bytes, subjectAt, put.subjectLength);
    System.arraycopy(put.bytes, put.keyAt, bytes, keyAt, put.keyLength);
    System.arraycopy(put.bytes, put.valueAt, bytes, valueAt, put.valueLength);
    Checksum.put(out, start, end, start);
    return end - start;
  }

  /** Makes the record at this position the current one, and checks it. */
  RecordReader moveTo(int position) throws IOException {
    load(position, HEADER_BYTES);
    load(position, length());
    if (!Checksum.holds(window, at, at + length(), at)) {
      throw FileHeader.damaged(file.path());
    }
    return this;
  }

  int length() {
    return window.getInt(at + LENGTH_AT);
  }

  long offset() {
    return window.getLong(at + OFFSET_AT);
  }

  long generation() {
    return window.getLong(at + GENERATION_AT);
  }

  String subject() {
    return new String(window.array(), at + HEADER_BYTES, subjectLength(), ISO_8859_1);
  }

  String key() {
    return new String(window.array(), at + HEADER_BYTES + subjectLength(), keyLength(), ISO_8859_1);
  }

  StoredRow row() {
    int before = HEADER_BYTES + subjectLength() + keyLength();
    ByteString value = ByteString.copyFrom(window.array(), at + before, length() - before);
    return new StoredRow(offset(), subject(), generation(), key(), new Value.InMemory(value), 0);
  }

  /** The current record where it lies, until the reader moves. */
  PackedPut packed() {
    var put = new PackedPut();
    put.bytes = window.array();
    put.offset = offset();
    put.generation = generation();
    put.subjectAt = at + HEADER_BYTES;
    put.subjectLength = subjectLength();
    put.keyAt = put.subjectAt + put.subjectLength;
    put.keyLength = keyLength();
    put.valueAt = put.keyAt + put.keyLength;
    put.valueLength = at + length() - put.valueAt;
    return put;
  }

  private int subjectLength() {
    return Byte.toUnsignedInt(window.get(at + SUBJECT_LENGTH_AT));
  }

  private int keyLength() {
    return Byte.toUnsignedInt(window.get(at + KEY_LENGTH_AT));
  }

  private void load(int position, int length) throws IOException {
    if (position < 0 || length < HEADER_BYTES || length > Math.min(MAX_BYTES, end - position)) {
      throw FileHeader.damaged(file.path());
    }
    if (position < windowPosition || position + length > windowPosition + window.limit()) {
      int wanted = Math.min(Math.max(length, windowBytes), end - position);
      if (window.capacity() < wanted) {
        window = ByteBuffer.allocate(wanted);
      }
      file.read(position, window.clear().limit(wanted));
      windowPosition = position;
    }
    at = position - windowPosition;
  }
}
