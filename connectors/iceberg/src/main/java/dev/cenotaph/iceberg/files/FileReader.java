package dev.cenotaph.iceberg.files;

import java.io.IOException;
import org.apache.iceberg.io.SeekableInputStream;

/** A stream over one file. It holds nothing open, and reads a block at a time. */
final class FileReader extends SeekableInputStream {
  private static final int BLOCK_BYTES = 256 << 10;

  private final Storage storage;
  private final String path;
  private final long length;
  private byte[] block = new byte[0];
  private long blockAt;
  private long position;

  FileReader(Storage storage, String path, long length) {
    this.storage = storage;
    this.path = path;
    this.length = length;
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void seek(long to) {
    position = to;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int from, int wanted) throws IOException {
    if (wanted == 0) {
      return 0;
    }
    if (position >= length) {
      return -1;
    }
    int some = (int) Math.min(wanted, length - position);
    boolean held = position >= blockAt && position < blockAt + block.length;
    if (!held && some >= BLOCK_BYTES) {
      storage.read(path, position, into, from, some);
    } else {
      if (!held) {
        // A footer is read backwards, so the last block ends where the file does.
        long at = Math.max(0, Math.min(position, length - BLOCK_BYTES));
        byte[] next = new byte[(int) Math.min(BLOCK_BYTES, length)];
        storage.read(path, at, next, 0, next.length);
        block = next;
        blockAt = at;
      }
      some = (int) Math.min(some, blockAt + block.length - position);
      System.arraycopy(block, (int) (position - blockAt), into, from, some);
    }
    position += some;
    return some;
  }
}
