package dev.cenotaph.iceberg.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Where tables keep their files. Each path is one that {@link #canonical} gave, and a file that is
 * not there is a {@link NoSuchFileException}. Thread-safe.
 */
public interface Storage extends AutoCloseable {
  /** A new file. It is whole and durable once {@link #close} returns. */
  abstract class Sink extends OutputStream {
    @Override
    public final void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public abstract void write(byte[] bytes, int from, int length) throws IOException;
  }

  /** One spelling for all the ways in which engines write a location. Empty if it is elsewhere. */
  Optional<String> canonical(String location);

  long length(String path) throws IOException;

  /** Reads exactly {@code length} bytes. */
  void read(String path, long position, byte[] into, int from, int length) throws IOException;

  Sink create(String path) throws IOException;

  /** The files in and below a folder, with those that were begun and never finished. */
  List<String> list(String folder) throws IOException;

  /** Durably deletes those of the files that exist. */
  void delete(Collection<String> paths) throws IOException;

  @Override
  default void close() {}
}
