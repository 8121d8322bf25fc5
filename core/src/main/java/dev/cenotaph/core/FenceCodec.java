package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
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

  private static final String HEX = "0123456789abcdef";

  /** Where each of a UUID's 16 bytes begins in its text. */
  private static final int[] PLACES = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

  private static final byte[] HEX_BYTES = HEX.getBytes(ISO_8859_1);
  private static final byte[] DASHES = "-".repeat(UUID_LENGTH).getBytes(ISO_8859_1);

  /** Each byte's value as a lower-case hex digit, or -1. Comparisons would be mispredicted. */
  private static final int[] DIGITS = IntStream.range(0, 256).map(HEX::indexOf).toArray();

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
  static byte[] readId(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    if (length > 0) {
      return in.readRawBytes(length);
    }
    byte[] id = DASHES.clone();
    spell(in.readFixed64(), id, 0);
    spell(in.readFixed64(), id, Long.BYTES);
    return id;
  }

  static Fence read(CodedInputStream in) throws IOException {
    Fence fence =
        Fence.newBuilder()
            .setSubject(new String(readId(in), ISO_8859_1))
            .setGeneration(in.readUInt64())
            .build();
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

  private static void spell(long half, byte[] id, int firstByte) {
    for (int i = 0; i < Long.BYTES; i++) {
      int bits = (int) (half >>> (Long.SIZE - Byte.SIZE * (i + 1)));
      int at = PLACES[firstByte + i];
      id[at] = HEX_BYTES[(bits >> 4) & 15];
      id[at + 1] = HEX_BYTES[bits & 15];
    }
  }

  private static long halfOfUuid(byte[] id, int from) {
    long bits = 0;
    for (int i = from; i < from + HALF_UUID_LENGTH; i++) {
      bits = id[i] == '-' ? bits : (bits << 4) | DIGITS[id[i]];
    }
    return bits;
  }
}
