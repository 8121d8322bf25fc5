package dev.cenotaph.core;

import static dev.cenotaph.core.DiskBudget.STEP_BYTES;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/**
 * Writes and frees large files within the {@link DiskBudget}, for which the calling thread waits.
 *
 * <ul>
 *   <li>A new file is synced as it grows, because one sync of a large file fills the disk's queue.
 *   <li>An old file is freed a step at a time, because on a disk that is mounted with {@code
 *       discard} every sync waits while blocks are freed.
 * </ul>
 *
 * <p>The measurements are in journal/sync-bursts.md.
 */
public final class BulkFiles {
  public static final long FREE_STEP_BYTES = 4 << 20;

  private BulkFiles() {}

  /** Creates a file that is synced as it grows, and when it is closed. */
  public static OutputStream create(Path file) throws IOException {
    return new SyncingStream(FileChannel.open(file, CREATE_NEW, WRITE), DiskBudget.node()::draw);
  }

  /** The same for bytes that a caller is waiting for, which are therefore outside the budget. */
  public static OutputStream createForCaller(Path file) throws IOException {
    return new SyncingStream(FileChannel.open(file, CREATE_NEW, WRITE), bytes -> {});
  }

  /** Copies a file to a new one, as {@link #create} writes it. */
  public static void copy(Path from, Path to) throws IOException {
    try (InputStream in = Files.newInputStream(from);
        OutputStream out = new BufferedOutputStream(create(to), STEP_BYTES / 2)) {
      in.transferTo(out);
    }
  }

  /**
   * Deletes a folder, if it is there. Returns false if the time ran out first, and a later call can
   * then continue.
   *
   * @param mayBeOpen whether a reader may still hold one of the files, as a download of a blob can.
   *     They are then deleted whole, and not cut short.
   * @param untilNanos when to stop, by {@link System#nanoTime}
   */
  public static boolean deleteFolder(Path folder, boolean mayBeOpen, long untilNanos)
      throws IOException {
    if (!Files.exists(folder)) {
      return true;
    }
    for (Path path : Lists.reverse(FileTrees.walk(folder))) {
      do {
        if (mayBeOpen) {
          unlink(path);
        } else {
          step(path);
        }
        if (System.nanoTime() - untilNanos > 0) {
          return false;
        }
      } while (Files.exists(path, NOFOLLOW_LINKS));
    }
    return true;
  }

  /** Deletes a file that nothing has open, if it is there. */
  public static void delete(Path file) throws IOException {
    while (Files.exists(file, NOFOLLOW_LINKS)) {
      step(file);
    }
  }

  /** Cuts the end off a file that nothing has open, or deletes what is left of it. */
  public static void step(Path file) throws IOException {
    long bytes = ownBytes(file);
    if (bytes <= FREE_STEP_BYTES) {
      unlink(file);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.truncate(bytes - FREE_STEP_BYTES);
    }
    freed(FREE_STEP_BYTES);
  }

  /** Deletes a file whole, so that whoever has it open can still read it. */
  public static void unlink(Path file) throws IOException {
    if (Files.isSymbolicLink(file)) {
      throw FileTrees.linkRefused(file);
    }
    long bytes = ownBytes(file);
    Files.delete(file);
    freed(bytes);
  }

  /**
   * Gradually frees the blocks of a file that another is renamed over. A reader that still has the
   * old file open sees it truncated.
   *
   * @param replacing does the rename, and returns whether it has durably replaced the file
   */
  public static void replaced(Path file, Io.Call<Boolean> replacing) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      long bytes = ownBytes(file);
      if (replacing.call()) {
        for (bytes -= FREE_STEP_BYTES; bytes > 0; bytes -= FREE_STEP_BYTES) {
          channel.truncate(bytes);
          freed(FREE_STEP_BYTES);
        }
      }
    }
  }

  /** The bytes that deleting the file would free, which is none while it has another hard link. */
  private static long ownBytes(Path file) throws IOException {
    boolean onlyName = (int) Files.getAttribute(file, "unix:nlink", NOFOLLOW_LINKS) == 1;
    return onlyName && Files.isRegularFile(file, NOFOLLOW_LINKS) ? Files.size(file) : 0;
  }

  private static void freed(long bytes) {
    DiskBudget.node().draw(bytes / DiskBudget.FREED_BYTES_PER_BYTE);
  }

  private static final class SyncingStream extends OutputStream {
    private final FileChannel channel;
    private final LongConsumer budget;
    private int unsyncedBytes;

    SyncingStream(FileChannel channel, LongConsumer budget) {
      this.budget = budget;
      this.channel = channel;
    }

    @Override
    public void write(int b) throws IOException {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int room = Math.min(length - done, STEP_BYTES - unsyncedBytes);
        int written = channel.write(ByteBuffer.wrap(bytes, offset + done, room));
        done += written;
        unsyncedBytes += written;
        if (unsyncedBytes == STEP_BYTES) {
          budget.accept(unsyncedBytes);
          DiskBudget.node().timeSync(unsyncedBytes, () -> channel.force(false));
          unsyncedBytes = 0;
        }
      }
    }

    @Override
    public void close() throws IOException {
      if (channel.isOpen()) {
        try (channel) {
          budget.accept(unsyncedBytes);
          channel.force(true);
        }
      }
    }
  }
}
