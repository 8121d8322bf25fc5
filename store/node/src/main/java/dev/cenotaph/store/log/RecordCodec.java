package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.PackedWrites;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a frame's records. Each starts with its type and the distance from the offset
 * before it; numbers are varints, and strings and values are led by their length. The type's high
 * bits belong to {@link StampCodec}.
 */
public final class RecordCodec {
  private static final int PUT = PackedWrites.PUT;
  private static final int PUT_FILE = 2;
  private static final int DELETE = PackedWrites.DELETE;
  private static final int ACK = 4;
  private static final int DEAD_LETTER = 5;
  private static final int BLANK = 6;
  private static final int REFUSED = 7;
  private static final int TYPE_MASK = 0x0f;

  private RecordCodec() {}

  /** Encodes a packed write, whose kind is its type and whose other bytes are its body. */
  static void encodePacked(
      byte[] bytes,
      int start,
      int end,
      @Nullable Sender sender,
      long id,
      boolean continues,
      CodedOutputStream out)
      throws IOException {
    begin(bytes[start], 1, sender, id, continues, out);
    out.writeRawBytes(bytes, start + 1, end - start - 1);
  }

  /** Encodes one record. The caller must make a staged value the record's side file. */
  static void encode(Change change, long previous, CodedOutputStream out) throws IOException {
    long distance = change.offset() - previous;
    Stamp stamp = change.stamp();
    if (change instanceof Change.Put put) {
      begin(put.value() instanceof Value.InFile ? PUT_FILE : PUT, distance, stamp, out);
      writeRow(put, put.key(), stamp, out);
      if (put.value() instanceof Value.InFile staged) {
        out.writeUInt64NoTag(staged.size());
        out.writeFixed32NoTag(staged.checksum());
      } else {
        out.writeBytesNoTag(put.value().load());
      }
    } else if (change instanceof Change.Delete delete) {
      begin(DELETE, distance, stamp, out);
      writeRow(delete, delete.key(), stamp, out);
    } else if (change instanceof Change.Ack ack) {
      begin(ACK, distance, out);
      out.writeUInt64NoTag(ack.jobId());
    } else if (change instanceof Change.DeadLetter dead) {
      begin(DEAD_LETTER, distance, out);
      out.writeUInt64NoTag(dead.jobId());
    } else if (stamp != null && stamp.refusal() != null) {
      begin(REFUSED, distance, stamp, out);
      out.writeMessageNoTag(stamp.refusal());
    } else {
      begin(BLANK, distance, stamp, out);
    }
  }

  private static void begin(int type, long distance, @Nullable Stamp stamp, CodedOutputStream out)
      throws IOException {
    if (stamp == null) {
      begin(type, distance, out);
    } else {
      int keyed = stamp.key() == null ? 0 : StampCodec.KEYED;
      begin(type | keyed, distance, stamp.sender(), stamp.id(), stamp.continues(), out);
    }
  }

  private static void begin(
      int type,
      long distance,
      @Nullable Sender sender,
      long id,
      boolean continues,
      CodedOutputStream out)
      throws IOException {
    int flags = StampCodec.flagsOf(sender, continues, out.getTotalBytesWritten() == 0);
    begin(type | flags, distance, out);
    StampCodec.writeSender(flags, sender, id, out);
  }

  private static void begin(int type, long distance, CodedOutputStream out) throws IOException {
    out.writeRawByte(type);
    out.writeUInt64NoTag(distance);
  }

  private static void writeRow(Claim row, String key, @Nullable Stamp stamp, CodedOutputStream out)
      throws IOException {
    out.writeStringNoTag(row.subject());
    out.writeUInt64NoTag(row.generation());
    out.writeStringNoTag(key);
    StampCodec.writeKey(stamp, out);
  }

  /**
   * The frame without the records that tombstones cover, or null if it has none. The others keep
   * their offsets, and those that have a side file are added to {@code withSideFile}. A covered
   * record that has a sender leaves a blank one, with nothing but that sender and its id.
   */
  static @Nullable Frame without(Frame frame, Tombstones tombstones, Set<Long> withSideFile)
      throws IOException {
    CodedInputStream in = frame.records().newCodedInput();
    ByteString.Output kept = null;
    CodedOutputStream out = null;
    long offset = frame.after();
    long previous = offset;
    while (!in.isAtEnd()) {
      int start = in.getTotalBytesRead();
      int type = in.readRawByte();
      offset += in.readUInt64();
      int body = in.getTotalBytesRead();
      StampCodec.skipSender(type, in);
      int end = in.getTotalBytesRead();
      if (!skipAndJudge(type, in, tombstones)) {
        end = in.getTotalBytesRead();
      } else {
        if (out == null) {
          kept = ByteString.newOutput(frame.records().size());
          out = CodedOutputStream.newInstance(kept);
          out.writeRawBytes(frame.records().substring(0, start));
        }
        if ((type & StampCodec.SENDER_FLAGS) == 0) {
          continue;
        }
        type = BLANK | (type & StampCodec.SENDER_FLAGS);
      }
      if (out != null) {
        begin(type, offset - previous, out);
        out.writeRawBytes(frame.records().substring(body, end));
      }
      if ((type & TYPE_MASK) == PUT_FILE) {
        withSideFile.add(offset);
      }
      previous = offset;
    }
    if (out == null || kept == null) {
      return null;
    }
    out.flush();
    return new Frame(frame.after(), frame.last(), frame.fencePosition(), kept.toByteString());
  }

  /** Reads past a record's body, and says whether a tombstone covers it. */
  private static boolean skipAndJudge(int flaggedType, CodedInputStream in, Tombstones tombstones)
      throws IOException {
    int type = flaggedType & TYPE_MASK;
    if (type == BLANK) {
      return false;
    }
    if (type == REFUSED) {
      in.skipRawBytes(in.readRawVarint32());
      return false;
    }
    if (type == ACK || type == DEAD_LETTER) {
      in.readUInt64();
      return false;
    }
    boolean covered = tombstones.cover(in.readString(), in.readUInt64());
    in.skipRawBytes(in.readRawVarint32());
    if ((flaggedType & StampCodec.KEYED) != 0) {
      in.skipRawBytes(StampCodec.KEY_BYTES);
    }
    switch (type) {
      case PUT -> in.skipRawBytes(in.readRawVarint32());
      case PUT_FILE -> {
        in.readUInt64();
        in.readFixed32();
      }
      case DELETE -> {}
      default -> throw new IOException("A log record has unknown type " + type);
    }
    return covered;
  }

  /** Adds a frame's records to {@code changes}, checking the side files that they name. */
  public static void decode(Frame frame, ValueFiles files, List<Change> changes)
      throws IOException {
    decodeWith(frame, (offset, size, crc) -> files.verified(offset, size, crc), changes);
  }

  /** Finds the side file that a record names. */
  interface SideFiles {
    Value of(long offset, long size, int crc) throws IOException;
  }

  static void decodeWith(Frame frame, SideFiles files, List<Change> changes) throws IOException {
    CodedInputStream in = frame.records().newCodedInput();
    // Engines copy the values, so those can stay in the frame.
    in.enableAliasing(true);
    long offset = frame.after();
    StampCodec stamps = new StampCodec();
    while (!in.isAtEnd()) {
      int type = in.readRawByte();
      offset += in.readUInt64();
      stamps.readSender(type, in);
      changes.add(
          switch (type & TYPE_MASK) {
            case PUT, PUT_FILE, DELETE -> readWrite(type, offset, in, stamps, files);
            case ACK -> new Change.Ack(offset, in.readUInt64());
            case DEAD_LETTER -> new Change.DeadLetter(offset, in.readUInt64());
            case BLANK -> new Change.Blank(offset, stamps.stamp(type));
            case REFUSED -> new Change.Blank(offset, stamps.readRefusal(in));
            default -> throw new IOException("Log record " + offset + " has unknown type " + type);
          });
    }
  }

  private static Change readWrite(
      int type, long offset, CodedInputStream in, StampCodec stamps, SideFiles files)
      throws IOException {
    String subject = in.readString();
    long generation = in.readUInt64();
    String key = in.readString();
    Stamp stamp = stamps.readStamp(type, subject, generation, in);
    if ((type & TYPE_MASK) == DELETE) {
      return new Change.Delete(offset, subject, generation, key, stamp);
    }
    Value value =
        (type & TYPE_MASK) == PUT
            ? new Value.InMemory(in.readBytes())
            : files.of(offset, in.readUInt64(), in.readFixed32());
    return new Change.Put(offset, subject, generation, key, value, stamp);
  }
}
