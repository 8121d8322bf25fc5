package dev.cenotaph.engines;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;

/** Streams a large value, and fails instead of finishing one that is cut short or changed. */
final class VerifyingStream extends InputStream {
  private final InputStream in;
  private final Value.InFile value;
  private final CRC32C crc = new CRC32C();
  private long left;

  VerifyingStream(InputStream in, Value.InFile value) {
    this.in = in;
    this.value = value;
    left = value.size();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (left == 0) {
      return length == 0 ? 0 : -1;
    }
    int count = in.read(bytes, offset, (int) Math.min(length, left));
    if (count < 0) {
      throw new IOException(value.file() + " is cut short");
    }
    crc.update(bytes, offset, count);
    if (count == left && value.checksum() != 0 && value.checksum() != (int) crc.getValue()) {
      throw new IOException(value.file() + " is damaged");
    }
    left -= count;
    return count;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
