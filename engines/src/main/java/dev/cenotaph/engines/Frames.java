package dev.cenotaph.engines;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of the sweep journal and of the checkpoint file. Each is a CRC-32C of the rest, the
 * message's length, the format's version and the message.
 */
final class Frames {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 1;

  private Frames() {}

  static byte[] encode(MessageLite message) {
    byte[] body = message.toByteArray();
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    frame.putInt(0).putInt(body.length).put(VERSION).put(body);
    return frame.putInt(0, checksum(frame, 0, body.length)).array();
  }

  /** Reads the next message. If there is no whole one, returns null and leaves the position. */
  static @Nullable ByteString next(ByteBuffer bytes) throws IOException {
    int start = bytes.position();
    if (bytes.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = bytes.getInt(start + Integer.BYTES);
    if (length < 0
        || length > bytes.remaining() - HEADER_BYTES
        || bytes.getInt(start) != checksum(bytes, start, length)) {
      return null;
    }
    byte version = bytes.get(start + HEADER_BYTES - 1);
    if (version != VERSION) {
      throw new IOException(
          "The sweep journal has format %d; this release reads %d".formatted(version, VERSION));
    }
    return ByteString.copyFrom(bytes.position(start + HEADER_BYTES), length);
  }

  private static int checksum(ByteBuffer bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(start + Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
    return (int) crc.getValue();
  }
}
