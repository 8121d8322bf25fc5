package dev.cenotaph.store.log;

import static dev.cenotaph.store.log.RecordCodec.ACK;
import static dev.cenotaph.store.log.RecordCodec.BLANK;
import static dev.cenotaph.store.log.RecordCodec.DEAD_LETTER;
import static dev.cenotaph.store.log.RecordCodec.DELETE;
import static dev.cenotaph.store.log.RecordCodec.PUT;
import static dev.cenotaph.store.log.RecordCodec.PUT_FILE;
import static dev.cenotaph.store.log.RecordCodec.REFUSED;
import static dev.cenotaph.store.log.RecordCodec.TYPE_MASK;

import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.protocol.ByteRange;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Steps through a frame's records where they lie. {@link RecordCodec} describes them. */
final class RecordCursor {
  /** The current record's offset and sender, and whatever it has of a row. */
  final PackedPut fields = new PackedPut();

  private final byte[] bytes;
  private final int from;
  private final int to;
  private int at;
  private int start;
  private int bodyAt;
  private int senderEnd;
  private int flaggedType;
  private int idempotencyKeyAt;

  /** A job's id, or the size of a side file. */
  private long number;

  /** Finds the side file that a record names. */
  interface SideFiles {
    Value of(long offset, long size, int crc) throws IOException;
  }

  RecordCursor(Frame frame) {
    ByteRange range = ByteRange.of(frame.records());
    bytes = range.array();
    from = range.from();
    to = range.to();
    at = from;
    fields.bytes = bytes;
    fields.offset = frame.after();
    Frame.Stored stored = frame.stored();
    if (stored != null) {
      fields.segment = stored.segment();
      fields.bytesInSegmentAt = stored.position() - from;
    }
  }

  /** Moves to the next record, and says whether there is one. */
  boolean next() throws IOException {
    if (at == to) {
      return false;
    }
    start = at;
    flaggedType = Byte.toUnsignedInt(bytes[at++]);
    fields.offset += varint();
    bodyAt = at;
    readSender();
    senderEnd = at;
    switch (type()) {
      case PUT -> {
        readRow();
        readValue();
      }
      case PUT_FILE -> {
        readRow();
        number = varint();
        fields.valueAt = skip(Integer.BYTES);
      }
      case DELETE -> readRow();
      case ACK, DEAD_LETTER -> number = varint();
      case REFUSED -> readValue();
      case BLANK -> {}
      default -> throw malformed("has unknown type " + flaggedType);
    }
    return true;
  }

  int type() {
    return flaggedType & TYPE_MASK;
  }

  int flaggedType() {
    return flaggedType;
  }

  int senderFlags() {
    return flaggedType & StampCodec.SENDER_FLAGS;
  }

  boolean hasRow() {
    return type() == PUT || type() == PUT_FILE || type() == DELETE;
  }

  /** Whether the {@link #fields} say all there is to say of the record. */
  boolean isPlainPut() {
    return (flaggedType & ~StampCodec.SENDER_FLAGS) == PUT;
  }

  /** Copies the records before this one. */
  void copyEarlier(CodedOutputStream out) throws IOException {
    out.writeRawBytes(bytes, from, start - from);
  }

  /** Copies what follows the record's type and distance: its sender, and perhaps the rest. */
  void copyBody(boolean whole, CodedOutputStream out) throws IOException {
    out.writeRawBytes(bytes, bodyAt, (whole ? at : senderEnd) - bodyAt);
  }

  Change toChange(SideFiles files) throws IOException {
    long offset = fields.offset;
    return switch (type()) {
      case PUT -> put(fields.value());
      case PUT_FILE -> put(files.of(offset, number, littleEndian().getInt(fields.valueAt)));
      case DELETE ->
          new Change.Delete(offset, fields.subject(), fields.generation, fields.key(), stamp());
      case ACK -> new Change.Ack(offset, number);
      case DEAD_LETTER -> new Change.DeadLetter(offset, number);
      case REFUSED -> {
        Refused event = Refused.parser().parseFrom(bytes, fields.valueAt, fields.valueLength);
        yield new Change.Blank(offset, new Stamp(fields.sender, fields.id, false, null, event));
      }
      default -> new Change.Blank(offset, stamp());
    };
  }

  private Change put(Value value) {
    return new Change.Put(
        fields.offset, fields.subject(), fields.generation, fields.key(), value, stamp());
  }

  private @Nullable Stamp stamp() {
    IdempotencyKey key = null;
    if (hasRow() && (flaggedType & StampCodec.KEYED) != 0) {
      ByteBuffer hash = littleEndian().position(idempotencyKeyAt);
      key = new IdempotencyKey(fields.subject(), fields.generation, hash.getLong(), hash.getLong());
    }
    return fields.sender == null && key == null
        ? null
        : new Stamp(fields.sender, fields.id, fields.continues, key);
  }

  private void readSender() throws IOException {
    fields.continues = (flaggedType & StampCodec.NEXT) != 0;
    if ((flaggedType & StampCodec.FIRST) != 0) {
      readNamedSender();
    } else if (!fields.continues) {
      fields.sender = null;
      fields.id = 0;
    } else if (fields.sender == null) {
      throw malformed("continues a run of ids that has no start");
    } else {
      fields.id++;
    }
  }

  private void readNamedSender() throws IOException {
    Sender.Builder named = Sender.newBuilder().setResent((flaggedType & StampCodec.RESENT) != 0);
    named.setId(littleEndian().getLong(skip(Long.BYTES))).setStartedAtMs(varint());
    fields.id = varint();
    fields.sender = named.setSettledBelow(fields.id - varint()).build();
  }

  private void readRow() throws IOException {
    fields.subjectLength = (int) varint();
    fields.subjectAt = skip(fields.subjectLength);
    fields.generation = varint();
    fields.keyLength = (int) varint();
    fields.keyAt = skip(fields.keyLength);
    if ((flaggedType & StampCodec.KEYED) != 0) {
      idempotencyKeyAt = skip(StampCodec.KEY_BYTES);
    }
  }

  private void readValue() throws IOException {
    fields.valueLength = (int) varint();
    fields.valueAt = skip(fields.valueLength);
  }

  /** Returns where the skipped bytes begin. */
  private int skip(int length) throws IOException {
    if (length < 0 || length > to - at) {
      throw malformed("is cut short");
    }
    at += length;
    return at - length;
  }

  private long varint() throws IOException {
    return at < to && bytes[at] >= 0 ? bytes[at++] : longVarint();
  }

  private long longVarint() throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes[skip(1)];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed("has a number that is too long");
  }

  private ByteBuffer littleEndian() {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private IOException malformed(String how) {
    return new IOException("Log record " + fields.offset + " " + how);
  }
}
