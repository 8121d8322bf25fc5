package dev.cenotaph.core;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * A fence on disk: the id's length in one byte, the id, the generation as a varint, and the first
 * four bytes of the chain's hash as a check. Length 0 marks a lower-case UUID packed in 16 bytes.
 */
final class FenceCodec {
  /**
   * The most that a length byte can hold, so that even a torn record can be read, and then fails
   * its check.
   */
  static final int MAX_ID_BYTES = 255;

  static final int MAX_RECORD_BYTES = 1 + Ids.MAX_LENGTH + 10 + 4;

  private static final int UUID_LENGTH = 36;
  private static final int HALF_UUID_LENGTH = 18;

  private static final byte[] DASHES = "-".repeat(UUID_LENGTH).getBytes(ISO_8859_1);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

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
  static byte[] readId(CodedInputStream in) throws IOException {
    int length = in.readRawByte() & 0xff;
    return length == 0 ? uuid(in.readFixed64(), in.readFixed64()) : in.readRawBytes(length);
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

  /**
   * Formats a UUID as bytes. Opening the log does this for every id, and creating strings would
   * take most of that time.
   */
  private static byte[] uuid(long high, long low) {
    byte[] id = DASHES.clone();
    LONGS.set(id, 0, hex(high >>> 32));
    INTS.set(id, 9, (int) hex(high >>> 16));
    INTS.set(id, 14, (int) hex(high));
    INTS.set(id, 19, (int) hex(low >>> 48));
    INTS.set(id, 24, (int) hex(low >>> 32));
    LONGS.set(id, 28, hex(low));
    return id;
  }

  /**
   * The low 32 bits as eight characters. Each digit is spread to a byte, and all are raised at
   * once.
   */
  private static long hex(long bits) {
    long digits = bits & 0xffff_ffffL;
    digits = (digits | (digits << 16)) & 0x0000_ffff_0000_ffffL;
    digits = (digits | (digits << 8)) & 0x00ff_00ff_00ff_00ffL;
    digits = (digits | (digits << 4)) & (EACH_BYTE * 0xf);
    long letters = ((digits + EACH_BYTE * 6) >>> 4) & EACH_BYTE;
    return digits + EACH_BYTE * '0' + letters * ('a' - '0' - 10);
  }

  private static long halfOfUuid(byte[] id, int from) {
    long bits = 0;
    for (int i = from; i < from + HALF_UUID_LENGTH; i++) {
      bits = id[i] == '-' ? bits : (bits << 4) | DIGITS[id[i]];
    }
    return bits;
  }
}
