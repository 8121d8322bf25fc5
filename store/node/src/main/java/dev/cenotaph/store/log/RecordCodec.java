package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a frame's records. Each starts with its type and the distance from the offset
 * before it; numbers are varints, and strings and values are led by their length.
 */
public final class RecordCodec {
  private static final int PUT = 1;
  private static final int PUT_FILE = 2;
  private static final int DELETE = 3;
  private static final int ACK = 4;

  private RecordCodec() {}

  /** Encodes one record. A staged value moves into the log, and the result says where it is. */
  static Change encode(Change change, long previous, CodedOutputStream out, ValueFiles files)
      throws IOException {
    long distance = change.offset() - previous;
    if (change instanceof Change.Ack ack) {
      begin(ACK, distance, out);
      out.writeUInt64NoTag(ack.jobId());
    } else if (change instanceof Change.Delete delete) {
      begin(DELETE, distance, out);
      writeRow(delete.subject(), delete.generation(), delete.key(), out);
    } else if (change instanceof Change.Put put) {
      begin(put.value() instanceof Value.InFile ? PUT_FILE : PUT, distance, out);
      writeRow(put.subject(), put.generation(), put.key(), out);
      if (put.value() instanceof Value.InFile staged) {
        out.writeUInt64NoTag(staged.size());
        out.writeFixed32NoTag(staged.checksum());
        Value kept = files.adopt(staged, put.offset());
        return new Change.Put(put.offset(), put.subject(), put.generation(), put.key(), kept);
      }
      out.writeBytesNoTag(put.value().load());
    }
    return change;
  }

  private static void begin(int type, long distance, CodedOutputStream out) throws IOException {
    out.writeRawByte(type);
    out.writeUInt64NoTag(distance);
  }

  private static void writeRow(String subject, long generation, String key, CodedOutputStream out)
      throws IOException {
    out.writeStringNoTag(subject);
    out.writeUInt64NoTag(generation);
    out.writeStringNoTag(key);
  }

  /**
   * The frame without the records that tombstones cover, or null if it has none. The others keep
   * their offsets, and those that have a side file are added to {@code withSideFile}.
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
      if (!skipAndJudge(type, in, tombstones)) {
        if (out != null) {
          begin(type, offset - previous, out);
          out.writeRawBytes(frame.records().substring(body, in.getTotalBytesRead()));
        }
        if (type == PUT_FILE) {
          withSideFile.add(offset);
        }
        previous = offset;
      } else if (out == null) {
        kept = ByteString.newOutput(frame.records().size());
        out = CodedOutputStream.newInstance(kept);
        out.writeRawBytes(frame.records().substring(0, start));
      }
    }
    if (out == null || kept == null) {
      return null;
    }
    out.flush();
    return new Frame(frame.after(), frame.last(), frame.fencePosition(), kept.toByteString());
  }

  /** Reads past a record's body, and says whether a tombstone covers it. */
  private static boolean skipAndJudge(int type, CodedInputStream in, Tombstones tombstones)
      throws IOException {
    if (type == ACK) {
      in.readUInt64();
      return false;
    }
    boolean covered = tombstones.cover(in.readString(), in.readUInt64());
    in.skipRawBytes(in.readRawVarint32());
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
    CodedInputStream in = frame.records().newCodedInput();
    long offset = frame.after();
    while (!in.isAtEnd()) {
      int type = in.readRawByte();
      offset += in.readUInt64();
      changes.add(
          switch (type) {
            case PUT, PUT_FILE ->
                new Change.Put(
                    offset,
                    in.readString(),
                    in.readUInt64(),
                    in.readString(),
                    type == PUT
                        ? new Value.InMemory(in.readBytes())
                        : files.verified(offset, in.readUInt64(), in.readFixed32()));
            case DELETE ->
                new Change.Delete(offset, in.readString(), in.readUInt64(), in.readString());
            case ACK -> new Change.Ack(offset, in.readUInt64());
            default -> throw new IOException("Log record " + offset + " has unknown type " + type);
          });
    }
  }
}
