package dev.cenotaph.store.log;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of records' stamps, which the high bits of a record's type announce. A sender and id
 * come before the record's row, and a key's hash after it. The rest of a run of ids takes no bytes.
 * An instance reads one frame.
 */
final class StampCodec {
  /** The record names its sender and id. */
  static final int FIRST = 0x10;

  /** With {@link #FIRST}, the sender had sent the write before. */
  static final int RESENT = 0x20;

  /** The record has the sender of the one before it in the frame, and the next id. */
  static final int NEXT = 0x40;

  static final int KEYED = 0x80;

  static final int SENDER_FLAGS = FIRST | RESENT | NEXT;
  static final int KEY_BYTES = 2 * Long.BYTES;

  private @Nullable Sender sender;
  private long id;

  /** A frame is committed and read by itself, so a run never continues into one. */
  static int flagsOf(@Nullable Sender from, boolean continues, boolean startsFrame) {
    if (from == null) {
      return 0;
    }
    if (continues && !startsFrame) {
      return NEXT;
    }
    return FIRST | (from.getResent() ? RESENT : 0);
  }

  static void writeSender(int flags, @Nullable Sender from, long id, CodedOutputStream out)
      throws IOException {
    if ((flags & FIRST) != 0 && from != null) {
      out.writeFixed64NoTag(from.getId());
      out.writeUInt64NoTag(from.getStartedAtMs());
      out.writeUInt64NoTag(id);
      out.writeUInt64NoTag(Math.max(0, id - from.getSettledBelow()));
    }
  }

  static void writeKey(@Nullable Stamp stamp, CodedOutputStream out) throws IOException {
    if (stamp != null && stamp.key() != null) {
      out.writeFixed64NoTag(stamp.key().high());
      out.writeFixed64NoTag(stamp.key().low());
    }
  }

  static void skipSender(int flags, CodedInputStream in) throws IOException {
    if ((flags & FIRST) != 0) {
      in.readFixed64();
      in.readUInt64();
      in.readUInt64();
      in.readUInt64();
    }
  }

  /** Moves on to the next record, and reads its sender and id if it has them. */
  void readSender(int flags, CodedInputStream in) throws IOException {
    if ((flags & FIRST) != 0) {
      Sender.Builder named =
          Sender.newBuilder().setId(in.readFixed64()).setStartedAtMs(in.readUInt64());
      id = in.readUInt64();
      sender = named.setSettledBelow(id - in.readUInt64()).setResent((flags & RESENT) != 0).build();
    } else if ((flags & NEXT) == 0) {
      sender = null;
      id = 0;
    } else if (sender == null) {
      throw new IOException("A log record continues a run of ids that has no start");
    } else {
      id++;
    }
  }

  /** The stamp of the current record, which has no row. */
  @Nullable Stamp stamp(int flags) {
    return sender == null ? null : new Stamp(sender, id, (flags & NEXT) != 0, null);
  }

  /** The stamp of the current record, which is of a refused write. */
  Stamp readRefusal(CodedInputStream in) throws IOException {
    return new Stamp(sender, id, false, null, Refused.parseFrom(in.readBytes()));
  }

  /** The stamp of the current record, once its subject, generation and key have been read. */
  @Nullable Stamp readStamp(int flags, String subject, long generation, CodedInputStream in)
      throws IOException {
    if ((flags & KEYED) == 0) {
      return stamp(flags);
    }
    var key = new IdempotencyKey(subject, generation, in.readFixed64(), in.readFixed64());
    return new Stamp(sender, id, (flags & NEXT) != 0, key);
  }
}
