package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;

/**
 * A fence on disk, and the hash chain.
 *
 * <p>A record is the id's length in one byte, the id, the generation as a varint, and the first
 * four bytes of the chain's hash as a check. Length 0 marks a lower-case UUID packed in 16 bytes.
 */
final class FenceCodec {
  static final int MAX_RECORD_BYTES = 1 + 128 + 10 + 4;

  private static final int UUID_LENGTH = 36;
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(FenceCodec::sha256);

  private FenceCodec() {}

  /** SHA-256 of the previous hash, the generation in eight big-endian bytes, and the id. */
  static byte[] chain(byte[] previous, Fence fence) {
    byte[] id = fence.getSubject().getBytes(ISO_8859_1);
    ByteBuffer input = ByteBuffer.allocate(previous.length + Long.BYTES + id.length);
    return SHA_256.get().digest(input.put(previous).putLong(fence.getGeneration()).put(id).array());
  }

  static int check(byte[] hash) {
    return ByteBuffer.wrap(hash).getInt();
  }

  static void write(Fence fence, byte[] hash, CodedOutputStream out) throws IOException {
    String id = fence.getSubject();
    if (isUuid(id)) {
      UUID uuid = UUID.fromString(id);
      out.writeRawByte((byte) 0);
      out.writeFixed64NoTag(uuid.getMostSignificantBits());
      out.writeFixed64NoTag(uuid.getLeastSignificantBits());
    } else {
      out.writeRawByte((byte) id.length());
      out.writeRawBytes(id.getBytes(ISO_8859_1));
    }
    out.writeUInt64NoTag(fence.getGeneration());
    out.writeFixed32NoTag(check(hash));
  }

  /** Reads a record up to its check. */
  static Fence read(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    String id =
        length == 0
            ? new UUID(in.readFixed64(), in.readFixed64()).toString()
            : new String(in.readRawBytes(length), ISO_8859_1);
    return Fence.newBuilder().setSubject(id).setGeneration(in.readUInt64()).build();
  }

  static void skip(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    in.skipRawBytes(length == 0 ? 2 * Long.BYTES : length);
    in.readUInt64();
    in.readFixed32();
  }

  private static boolean isUuid(String id) {
    if (id.length() != UUID_LENGTH) {
      return false;
    }
    for (int i = 0; i < UUID_LENGTH; i++) {
      char c = id.charAt(i);
      boolean hyphen = i == 8 || i == 13 || i == 18 || i == 23;
      if (hyphen ? c != '-' : !((c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'))) {
        return false;
      }
    }
    return true;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
