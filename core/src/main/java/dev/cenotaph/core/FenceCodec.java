package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A fence on disk: the id's length in one byte, the id, the generation as a varint, and the first
 * four bytes of the chain's hash as a check. Length 0 marks a lower-case UUID packed in 16 bytes.
 */
final class FenceCodec {
  /** What a length byte can say, so that a torn record is read and then fails its check. */
  static final int MAX_ID_BYTES = 255;

  static final int MAX_RECORD_BYTES = 1 + 128 + 10 + 4;

  private static final int UUID_LENGTH = 36;
  private static final int HALF_UUID_LENGTH = 18;

  /** Each byte's value as a lower-case hex digit, or -1. Comparisons would be mispredicted. */
  private static final int[] DIGITS =
      IntStream.range(0, 256).map("0123456789abcdef"::indexOf).toArray();

  private FenceCodec() {}

  static void write(byte[] id, long generation, int check, CodedOutputStream out)
      throws IOException {
    if (isUuid(id)) {
      out.writeRawByte((byte) 0);
      out.writeFixed64NoTag(halfOfUuid(id, 0));
      out.writeFixed64NoTag(halfOfUuid(id, HALF_UUID_LENGTH));
    } else {
      out.writeRawByte((byte) id.length);
      out.writeRawBytes(id);
    }
    out.writeUInt64NoTag(generation);
    out.writeFixed32NoTag(check);
  }

  /** Reads a record up to its generation. */
  static String readId(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    return length == 0
        ? new UUID(in.readFixed64(), in.readFixed64()).toString()
        : new String(in.readRawBytes(length), ISO_8859_1);
  }

  static Fence read(CodedInputStream in) throws IOException {
    Fence fence = Fence.newBuilder().setSubject(readId(in)).setGeneration(in.readUInt64()).build();
    in.readFixed32();
    return fence;
  }

  static void skip(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    in.skipRawBytes(length == 0 ? 2 * Long.BYTES : length);
    in.readUInt64();
    in.readFixed32();
  }

  private static boolean isUuid(byte[] id) {
    if (id.length != UUID_LENGTH) {
      return false;
    }
    int others = 0;
    for (byte character : id) {
      others += DIGITS[character & 0xff] >>> 31;
    }
    return others == 4 && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-';
  }

  private static long halfOfUuid(byte[] id, int from) {
    long bits = 0;
    for (int i = from; i < from + HALF_UUID_LENGTH; i++) {
      bits = id[i] == '-' ? bits : (bits << 4) | DIGITS[id[i]];
    }
    return bits;
  }
}
