package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.v1.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of {@code WriteBatch.packed}, which rows.proto describes. The static methods encode,
 * and an instance steps through encoded writes where they lie.
 *
 * <p>What follows a write's kind is also the body of its record in a store's log.
 */
public final class PackedWrites {
  public static final int PUT = 1;
  public static final int DELETE = 3;
  private static final int NAMED = 0x80;

  private final byte[] bytes;
  private final int from;
  private final CodedInputStream in;
  private int start;
  private int subjectAt;
  private int subjectLength;
  private long generation;
  private int keyAt;
  private int keyLength;
  private int valueAt;
  private int valueLength;
  private int nameAt;
  private int nameLength;

  public PackedWrites(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    in = CodedInputStream.newInstance(bytes, from, to - from);
  }

  /** How many bytes {@link #write} takes. */
  public static int size(
      String subject,
      long generation,
      String key,
      @Nullable ByteString value,
      @Nullable String idempotencyKey) {
    return 1
        + CodedOutputStream.computeStringSizeNoTag(subject)
        + CodedOutputStream.computeUInt64SizeNoTag(generation)
        + CodedOutputStream.computeStringSizeNoTag(key)
        + (value == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(value))
        + (idempotencyKey == null ? 0 : CodedOutputStream.computeStringSizeNoTag(idempotencyKey));
  }

  /** Encodes a put, or with no value a delete. */
  public static void write(
      CodedOutputStream out,
      String subject,
      long generation,
      String key,
      @Nullable ByteString value,
      @Nullable String idempotencyKey)
      throws IOException {
    out.writeRawByte((value == null ? DELETE : PUT) | (idempotencyKey == null ? 0 : NAMED));
    out.writeStringNoTag(subject);
    out.writeUInt64NoTag(generation);
    out.writeStringNoTag(key);
    if (value != null) {
      out.writeBytesNoTag(value);
    }
    if (idempotencyKey != null) {
      out.writeStringNoTag(idempotencyKey);
    }
  }

  /** Every write as a message. Throws as {@link #next} does. */
  public static List<Mutation> unpack(ByteString packed) {
    List<Mutation> writes = new ArrayList<>();
    for (var each = new PackedWrites(packed.toByteArray(), 0, packed.size()); each.next(); ) {
      writes.add(each.toMessage());
    }
    return writes;
  }

  /**
   * Moves to the next write, and says whether there is one.
   *
   * @throws IllegalArgumentException if the bytes are no write
   */
  public boolean next() {
    try {
      if (in.isAtEnd()) {
        return false;
      }
      start = end();
      int kind = Byte.toUnsignedInt(in.readRawByte());
      if ((kind & ~NAMED) != PUT && (kind & ~NAMED) != DELETE) {
        throw new IllegalArgumentException("A packed write has the unknown kind " + kind);
      }
      subjectLength = skipText();
      subjectAt = end() - subjectLength;
      generation = in.readUInt64();
      keyLength = skipText();
      keyAt = end() - keyLength;
      valueLength = (kind & ~NAMED) == PUT ? skipText() : -1;
      valueAt = end() - valueLength;
      nameLength = (kind & NAMED) != 0 ? skipText() : -1;
      nameAt = end() - nameLength;
      return true;
    } catch (IOException e) {
      throw new IllegalArgumentException("A packed write is cut short or malformed", e);
    }
  }

  private int skipText() throws IOException {
    int length = in.readRawVarint32();
    in.skipRawBytes(length);
    return length;
  }

  /** Where the write begins, with its kind. */
  public int start() {
    return start;
  }

  public int end() {
    return from + in.getTotalBytesRead();
  }

  public int subjectAt() {
    return subjectAt;
  }

  public int subjectLength() {
    return subjectLength;
  }

  public long generation() {
    return generation;
  }

  /** Whether the write has no idempotency key, and nothing in it breaks a rule or a limit. */
  public boolean isPlain() {
    return nameLength < 0
        && generation >= 0
        && valueLength <= Limits.VALUE_BYTES
        && Ids.isValid(bytes, subjectAt, subjectLength)
        && Ids.isValid(bytes, keyAt, keyLength);
  }

  public Mutation toMessage() {
    Mutation.Builder write =
        Mutation.newBuilder()
            .setSubject(new String(bytes, subjectAt, subjectLength, UTF_8))
            .setGeneration(generation)
            .setKey(new String(bytes, keyAt, keyLength, UTF_8))
            .setDelete(valueLength < 0);
    if (valueLength >= 0) {
      write.setValue(ByteString.copyFrom(bytes, valueAt, valueLength));
    }
    if (nameLength >= 0) {
      write.setIdempotencyKey(new String(bytes, nameAt, nameLength, UTF_8));
    }
    return write.build();
  }
}
