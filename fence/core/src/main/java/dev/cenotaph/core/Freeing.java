package dev.cenotaph.core;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Deletes files a few megabytes at a time, with rests between. On a disk that is mounted with
 * {@code discard}, every sync waits while blocks are freed. For one thread.
 */
public final class Freeing {
  public static final long STEP_BYTES = 4 << 20;
  public static final Duration REST = Duration.ofMillis(40);

  private long freedBytes;

  /** Deletes a file that nothing has open, if it is there. */
  public void delete(Path file) throws IOException {
    while (Files.exists(file, NOFOLLOW_LINKS)) {
      step(file);
    }
  }

  /** Cuts the end off a file that nothing has open, or deletes what is left of it. */
  public void step(Path file) throws IOException {
    long bytes = ownBytes(file);
    if (bytes <= STEP_BYTES) {
      unlink(file);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.truncate(bytes - STEP_BYTES);
    }
    freed(STEP_BYTES);
  }

  /** Deletes a file whole, so that whoever has it open can still read it. */
  public void unlink(Path file) throws IOException {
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
  public void replaced(Path file, Io.Call<Boolean> replacing) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      long bytes = ownBytes(file);
      if (replacing.call()) {
        for (bytes -= STEP_BYTES; bytes > 0; bytes -= STEP_BYTES) {
          channel.truncate(bytes);
          freed(STEP_BYTES);
        }
      }
    }
  }

  /** The bytes that deleting the file would free, which is none while it has another hard link. */
  private static long ownBytes(Path file) throws IOException {
    boolean onlyName = (int) Files.getAttribute(file, "unix:nlink", NOFOLLOW_LINKS) == 1;
    return onlyName && Files.isRegularFile(file, NOFOLLOW_LINKS) ? Files.size(file) : 0;
  }

  private void freed(long bytes) {
    freedBytes += bytes;
    Uninterruptibles.sleepUninterruptibly(REST.multipliedBy(freedBytes / STEP_BYTES));
    freedBytes %= STEP_BYTES;
  }
}
