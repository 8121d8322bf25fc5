package dev.cenotaph.core;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A folder of files. Protocol code has no other storage, so that it can be simulated. Every method
 * throws {@link java.io.UncheckedIOException} on failure, and {@code toString} names the folder.
 */
public interface Disk {
  /** Opens a file, creating it durably if there is none. */
  File open(String name);

  /** Opens a file, or gives null if there is none. */
  @Nullable File openExisting(String name);

  /** Opens a file, creating it if there is none. A crash may lose the name until a sync. */
  File openUnsynced(String name);

  /** Opens a folder inside this one, creating it durably if there is none. */
  Disk folder(String name);

  /** The names of the files and folders, sorted. */
  List<String> list();

  boolean exists(String name);

  long size(String name);

  /** The space that is left for new bytes. A simulated disk has no end. */
  default long freeBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Durably renames a file or folder whose contents are synced. It replaces a file of that name.
   */
  void rename(String from, String to);

  /** Removes a file durably, if it exists. */
  void delete(String name);

  /** Removes a file, if it exists. A crash may bring it back until a sync. */
  void deleteUnsynced(String name);

  /** Makes the folder's list of names durable. */
  void sync();

  /**
   * Runs a step that may rename another file over this one, and then frees the old file's space
   * without holding up other syncs. Whoever still has the old file open may find it cut short.
   *
   * @param replacing says whether it has replaced the file
   */
  void freeAfter(String name, BooleanSupplier replacing);

  /** Opens an empty file that is to be synced and then renamed. */
  default File draft(String name) {
    deleteUnsynced(name);
    return openUnsynced(name);
  }

  /** Replaces a small file's contents. A crash leaves the old ones or the new. */
  default void replace(String name, byte[] contents) {
    try (File file = draft(name + ".new")) {
      file.append(contents);
      file.sync();
    }
    rename(name + ".new", name);
  }

  /** A small file's contents, or null if there is no such file. */
  default byte @Nullable [] contents(String name) {
    try (File file = openExisting(name)) {
      return file == null ? null : file.read(0, Math.toIntExact(file.size()));
    }
  }

  /** One thread writes and truncates; any may read or sync. A crash keeps what was synced. */
  interface File extends AutoCloseable {
    /** The size when it was opened, as changed since through this handle. */
    long size();

    default void append(byte[] bytes) {
      write(ByteBuffer.wrap(bytes), size());
    }

    /** Writes all that remains in the buffer. A crash before a sync may keep any parts of it. */
    void write(ByteBuffer bytes, long offset);

    byte[] read(long offset, int length);

    /** Reads as much of the range as the file has, whichever handle wrote it. */
    ByteBuffer readUpTo(long offset, int length);

    /**
     * Writes a stretch again as it reads now, so that the next sync must carry it. After a failed
     * sync, Linux keeps the pages for reading but never writes them again.
     */
    default void rewrite(long from, long to) {
      int step = 128 << 10;
      for (long at = from; at < to; at += step) {
        write(readUpTo(at, (int) Math.min(step, to - at)), at);
      }
    }

    void truncate(long size);

    void sync();

    /**
     * Prepares a sync of what is written from now on, which may overlap this file's other syncs and
     * outlast its closing. The file must still have the name by which it was opened.
     */
    SyncAside syncAside();

    /** Whether a loop should leave this file's syncs aside even while the disk is quick. */
    default boolean prefersSyncsAside() {
      return false;
    }

    @Override
    void close();
  }

  /** One sync for which no thread of the caller's waits. Call one of its methods, once. */
  interface SyncAside {
    /** Begins the sync. Any thread may be the one to report its failure, or null. */
    void start(Consumer<@Nullable UncheckedIOException> ended);

    void cancel();
  }
}
