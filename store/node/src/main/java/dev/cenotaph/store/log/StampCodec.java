package dev.cenotaph.store.log;

import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of records' stamps, which the high bits of a record's type announce. A sender and id
 * come before the record's row, and a key's hash after it. The rest of a run of ids takes no bytes.
 * {@link RecordCursor} reads them.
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
}
