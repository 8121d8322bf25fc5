package dev.cenotaph.engines.appendlog;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;

/** The first bytes of each of the append log's files: its kind and the version of its format. */
enum FileHeader {
  RECORDS(0x43415752),
  INDEX(0x43415749),
  KEYS(0x4341574b),
  MANIFEST(0x4341574d);

  static final int BYTES = 2 * Integer.BYTES;
  private static final int VERSION = 1;

  /** Only a file of records has this version, from when one of them borrows its value. */
  private static final int BORROWING = 2;

  private final int magic;

  FileHeader(int magic) {
    this.magic = magic;
  }

  ByteBuffer write(ByteBuffer out) {
    return out.putInt(magic).putInt(VERSION);
  }

  static ByteBuffer ofBorrowingRecords() {
    return ByteBuffer.allocate(BYTES).putInt(RECORDS.magic).putInt(BORROWING).flip();
  }

  /** Says whether the file may have records that borrow. */
  boolean check(ByteBuffer in, Path file) throws IOException {
    if (in.remaining() < BYTES || in.getInt() != magic) {
      throw damaged(file);
    }
    int version = in.getInt();
    if (version != VERSION && !(version == BORROWING && this == RECORDS)) {
      throw new IOException(
          String.format(
              Locale.ROOT, "%s has format %d; this release reads %d", file, version, VERSION));
    }
    return version == BORROWING;
  }

  static IOException damaged(Path file) {
    return new IOException(file + " is damaged; empty the data folder or restore a backup");
  }
}
