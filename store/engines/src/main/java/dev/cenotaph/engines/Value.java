package dev.cenotaph.engines;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A row's bytes. Only a blob can be too large for memory. */
public sealed interface Value {
  Value EMPTY = new InMemory(ByteString.EMPTY);

  long size();

  InputStream open() throws IOException;

  /** The whole value in memory. */
  ByteString load() throws IOException;

  /** A value in memory. */
  record InMemory(ByteString bytes) implements Value {
    @Override
    public long size() {
      return bytes.size();
    }

    @Override
    public InputStream open() {
      return bytes.newInput();
    }

    @Override
    public ByteString load() {
      return bytes;
    }
  }

  /**
   * A file that never changes, though it is deleted with its row.
   *
   * @param checksum its CRC-32C, or 0 if that is not known
   * @param mayBeKept whether the file is synced, and an engine may link to it and not copy it
   */
  record InFile(Path file, long size, int checksum, boolean mayBeKept) implements Value {
    public InFile(Path file, long size, int checksum) {
      this(file, size, checksum, false);
    }

    public InFile(Path file, long size) {
      this(file, size, 0);
    }

    /** If the file is damaged, the stream fails before it gives the last bytes. */
    @Override
    public InputStream open() throws IOException {
      return new VerifyingStream(Files.newInputStream(file), this);
    }

    @Override
    public ByteString load() throws IOException {
      try (InputStream in = open()) {
        return ByteString.readFrom(in);
      }
    }
  }
}
