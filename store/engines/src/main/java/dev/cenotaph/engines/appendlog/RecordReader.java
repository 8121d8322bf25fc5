package dev.cenotaph.engines.appendlog;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The format of a segment's records, and one thread's reader of them. A record is a CRC-32C of the
 * rest, its length, the offset, the generation, the lengths of subject and key, and then the
 * subject, key and value.
 *
 * <p>A record whose value is {@link BorrowedSegments borrowed} is a CRC-32C of the rest, the
 * lengths of subject and key, the value's CRC-32C, four varints, and the subject and key. The
 * varints are the offset less the segment's first, the generation, and the value's position and
 * length. The subject's length is negated, which no other record's fifth byte looks like.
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

  private static final int BORROWED_LENGTHS_AT = 4;
  private static final int VALUE_CHECKSUM_AT = 6;
  private static final int VARINTS_AT = 10;
  private static final int MOST_BORROWED_HEADER_BYTES = VARINTS_AT + 4 * 10;

  private final SharedFile file;
  private final long firstOffset;
  private final int end;
  private final int windowBytes;
  private final BorrowedSegments.Reader values;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowPosition;

  /** Where the current record is in the window. */
  private int at;

  private int length;
  private final PackedPut fields = new PackedPut();
  private BorrowedSegments.@Nullable Extent borrowed;

  RecordReader(
      SharedFile file, long firstOffset, int end, int windowBytes, BorrowedSegments.Reader values) {
    this.file = file;
    this.firstOffset = firstOffset;
    this.end = end;
    this.windowBytes = windowBytes;
    this.values = values;
  }

  /** The length of the put's record with its value in it. */
  static int wholeBytes(PackedPut put) {
    return HEADER_BYTES + put.subjectLength + put.keyLength + put.valueLength;
  }

  /** Adds a record whose value is borrowed, and returns the record's length. */
  static int encode(
      PackedPut put, BorrowedSegments.Extent value, long firstOffset, ByteBuffer out) {
    int start = out.position();
    out.putInt(0).put((byte) -put.subjectLength).put((byte) put.keyLength).putInt(value.checksum());
    putVarint(put.offset - firstOffset, out);
    putVarint(put.generation, out);
    putVarint(value.position(), out);
    putVarint(value.length(), out);
    out.put(put.bytes, put.subjectAt, put.subjectLength).put(put.bytes, put.keyAt, put.keyLength);
    Checksum.put(out, start, out.position(), start);
    return out.position() - start;
  }

  private static void putVarint(long value, ByteBuffer out) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  /** Adds a record to a buffer that has an array of its own, and returns the record's length. */
  static int encode(PackedPut put, ByteBuffer out) {
    return encode(put, ByteBuffer.wrap(put.bytes, put.valueAt, put.valueLength), out);
  }

  /** The same, with the value's bytes from elsewhere. */
  @SuppressWarnings("ByteBufferBackingArray")
  static int encode(PackedPut put, ByteBuffer value, ByteBuffer out) {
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
    value.get(bytes, valueAt, put.valueLength);
    Checksum.put(out, start, end, start);
    return end - start;
  }

  /** Makes the record at this position the current one, and checks all but a borrowed value. */
  RecordReader moveTo(int position) throws IOException {
    load(position, Math.min(MOST_BORROWED_HEADER_BYTES, end - position));
    int headerBytes;
    try {
      headerBytes = window.get(at + BORROWED_LENGTHS_AT) < 0 ? borrowedHeader() : header();
    } catch (IndexOutOfBoundsException | BufferUnderflowException cutShort) {
      throw FileHeader.damaged(file.path());
    }
    load(position, length);
    if (!Checksum.holds(window, at, at + length, at)) {
      throw FileHeader.damaged(file.path());
    }
    fields.bytes = window.array();
    fields.subjectAt = at + headerBytes;
    fields.keyAt = fields.subjectAt + fields.subjectLength;
    fields.valueAt = fields.keyAt + fields.keyLength;
    return this;
  }

  private int header() {
    borrowed = null;
    length = window.getInt(at + LENGTH_AT);
    fields.offset = window.getLong(at + OFFSET_AT);
    fields.generation = window.getLong(at + GENERATION_AT);
    fields.subjectLength = Byte.toUnsignedInt(window.get(at + SUBJECT_LENGTH_AT));
    fields.keyLength = Byte.toUnsignedInt(window.get(at + KEY_LENGTH_AT));
    fields.valueLength = length - HEADER_BYTES - fields.subjectLength - fields.keyLength;
    return HEADER_BYTES;
  }

  private int borrowedHeader() {
    fields.subjectLength = -window.get(at + BORROWED_LENGTHS_AT);
    fields.keyLength = Byte.toUnsignedInt(window.get(at + BORROWED_LENGTHS_AT + 1));
    int checksum = window.getInt(at + VALUE_CHECKSUM_AT);
    window.position(at + VARINTS_AT);
    fields.offset = firstOffset + varint();
    fields.generation = varint();
    long valuePosition = varint();
    fields.valueLength = (int) varint();
    borrowed = new BorrowedSegments.Extent(valuePosition, fields.valueLength, checksum);
    int headerBytes = window.position() - at;
    length = headerBytes + fields.subjectLength + fields.keyLength;
    return headerBytes;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = window.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int length() {
    return length;
  }

  long offset() {
    return fields.offset;
  }

  long generation() {
    return fields.generation;
  }

  String subject() {
    return fields.subject();
  }

  String key() {
    return fields.key();
  }

  StoredRow row() throws IOException {
    return rowWith(new Value.InMemory(ByteString.copyFrom(value())));
  }

  StoredRow rowWithoutValue() {
    return rowWith(Value.EMPTY);
  }

  private StoredRow rowWith(Value value) {
    return new StoredRow(offset(), subject(), generation(), key(), value, 0);
  }

  /** The checked value, until the reader moves. */
  ByteBuffer value() throws IOException {
    return borrowed == null
        ? window.slice(fields.valueAt, fields.valueLength)
        : values.read(offset(), borrowed);
  }

  /** The current record where it lies, until the reader moves. It may lack the value's bytes. */
  PackedPut fields() {
    return fields;
  }

  private void load(int position, int bytes) throws IOException {
    if (position < 0 || bytes < VARINTS_AT || bytes > Math.min(MAX_BYTES, end - position)) {
      throw FileHeader.damaged(file.path());
    }
    if (position < windowPosition || position + bytes > windowPosition + window.limit()) {
      int wanted = Math.min(Math.max(bytes, windowBytes), end - position);
      if (window.capacity() < wanted) {
        window = ByteBuffer.allocate(wanted);
      }
      file.read(position, window.clear().limit(wanted));
      windowPosition = position;
    }
    at = position - windowPosition;
  }
}
