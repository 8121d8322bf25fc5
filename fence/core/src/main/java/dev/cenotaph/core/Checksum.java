package dev.cenotaph.core;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;

/** The CRC-32C with which stored formats guard their bytes. No method moves a buffer's position. */
public final class Checksum {
  private Checksum() {}

  /** The checksum of the buffer's remaining bytes. */
  public static int of(ByteBuffer bytes) {
    return of(bytes, bytes.position(), bytes.limit());
  }

  public static int of(ByteBuffer bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    if (bytes.hasArray()) {
      Objects.checkFromToIndex(start, end, bytes.limit());
      crc.update(bytes.array(), bytes.arrayOffset() + start, end - start);
    } else {
      crc.update(bytes.slice(start, end - start));
    }
    return (int) crc.getValue();
  }

  /** Fills the four bytes at {@code field} with the checksum of the rest of the record. */
  public static void put(ByteBuffer bytes, int start, int end, int field) {
    bytes.putInt(field, around(bytes, start, end, field));
  }

  /** Whether a record is as {@link #put} left it. */
  public static boolean holds(ByteBuffer bytes, int start, int end, int field) {
    return bytes.getInt(field) == around(bytes, start, end, field);
  }

  private static int around(ByteBuffer bytes, int start, int end, int field) {
    int after = field + Integer.BYTES;
    if (field == start) {
      return of(bytes, after, end);
    }
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(start, field - start));
    crc.update(bytes.slice(after, end - after));
    return (int) crc.getValue();
  }
}
