package dev.cenotaph.core;

/**
 * A folder of append-only files. Protocol code has no other storage, so that it can be simulated.
 * Every method throws {@link java.io.UncheckedIOException} on failure.
 */
public interface Disk {
  /** Opens a file, creating it durably if there is none. */
  File open(String name);

  /** Removes a closed file durably, if it exists. */
  void delete(String name);

  /** One thread appends and truncates; any may read or sync. A crash keeps what was synced. */
  interface File extends AutoCloseable {
    long size();

    void append(byte[] bytes);

    byte[] read(long offset, int length);

    void truncate(long size);

    void sync();

    @Override
    void close();
  }
}
