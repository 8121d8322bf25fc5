package dev.cenotaph.engines.kv;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import dev.cenotaph.engines.PackedPut;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Keys that keep a subject's entries together: a hash of the subject, the subject, a zero, the row
 * key and a zero. No id holds a zero. The hash gives Bloom filters the fixed-length prefix that
 * they need; subjects that share one still have different keys.
 */
public final class RowKeys {
  static final int HASH_BYTES = Long.BYTES;

  private static final BaseEncoding CURSORS = BaseEncoding.base64Url().omitPadding();

  private RowKeys() {}

  /** What all of the subject's keys begin with. */
  public static byte[] prefix(String subject) {
    return start(subject, 0).array();
  }

  public static byte[] of(String subject, String key) {
    return start(subject, key.length() + 1).put(key.getBytes(US_ASCII)).array();
  }

  static byte[] of(PackedPut put) {
    return start(put.bytes, put.subjectAt, put.subjectLength, put.keyLength + 1)
        .put(put.bytes, put.keyAt, put.keyLength)
        .array();
  }

  static long hash(byte[] entry) {
    return Longs.fromByteArray(entry);
  }

  public static String subject(byte[] entry) {
    return new String(entry, HASH_BYTES, zeroFrom(entry, HASH_BYTES) - HASH_BYTES, US_ASCII);
  }

  public static String key(byte[] entry) {
    int start = zeroFrom(entry, HASH_BYTES) + 1;
    return new String(entry, start, zeroFrom(entry, start) - start, US_ASCII);
  }

  /** The lowest key above this one. */
  static byte[] after(byte[] entry) {
    return Arrays.copyOf(entry, entry.length + 1);
  }

  static boolean startsWith(byte[] entry, byte[] prefix) {
    return entry.length >= prefix.length
        && Arrays.equals(entry, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** The cursor that continues after an entry. It gives the entry's key away. */
  public static String cursor(byte[] entry) {
    return CURSORS.encode(entry);
  }

  /**
   * The cursor that continues at the second of two entries with different hashes. It has only as
   * many bits of that hash as it takes to tell them apart.
   */
  static String cursorBetween(byte[] before, byte[] next) {
    long firstDifference = Long.highestOneBit(hash(before) ^ hash(next));
    return CURSORS.encode(Longs.toByteArray(hash(next) & -firstDifference));
  }

  /** Where a listing of every subject starts or continues. */
  static byte[] resumeAll(String cursor) {
    boolean between = CURSORS.canDecode(cursor) && CURSORS.decode(cursor).length == HASH_BYTES;
    return between ? CURSORS.decode(cursor) : resume(new byte[0], cursor);
  }

  /** The bytes of a cursor. */
  static byte[] entryOf(String cursor) {
    return CURSORS.decode(cursor);
  }

  /** Where a listing of the keys with this prefix starts or continues. */
  public static byte[] resume(byte[] prefix, String cursor) {
    if (cursor.isEmpty()) {
      return prefix;
    }
    byte[] entry = CURSORS.canDecode(cursor) ? CURSORS.decode(cursor) : new byte[0];
    if (entry.length <= HASH_BYTES
        || !startsWith(entry, prefix)
        || !startsWith(entry, prefix(subject(entry)))) {
      throw new IllegalArgumentException("The cursor is not from this listing");
    }
    return after(entry);
  }

  private static ByteBuffer start(String subject, int spareBytes) {
    byte[] id = subject.getBytes(US_ASCII);
    return start(id, 0, id.length, spareBytes);
  }

  private static ByteBuffer start(byte[] bytes, int subjectAt, int subjectLength, int spareBytes) {
    return ByteBuffer.allocate(HASH_BYTES + subjectLength + 1 + spareBytes)
        .putLong(
            Hashing.farmHashFingerprint64().hashBytes(bytes, subjectAt, subjectLength).asLong())
        .put(bytes, subjectAt, subjectLength)
        .put((byte) 0);
  }

  private static int zeroFrom(byte[] entry, int start) {
    int end = start;
    while (end < entry.length && entry[end] != 0) {
      end++;
    }
    return end;
  }
}
