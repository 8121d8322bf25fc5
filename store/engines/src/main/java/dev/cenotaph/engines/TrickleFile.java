package dev.cenotaph.engines;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a new file, and syncs it as it grows and when it is closed. One sync of a large file fills
 * the disk's queue, and every write log on that disk waits behind it.
 */
public final class TrickleFile extends OutputStream {
  /** A disk takes this in a millisecond or two. */
  public static final int SYNC_BYTES = 2 << 20;

  private final FileChannel channel;
  private int unsyncedBytes;

  public TrickleFile(Path path) throws IOException {
    channel = FileChannel.open(path, CREATE_NEW, WRITE);
  }

  public static void copy(Path from, Path to) throws IOException {
    try (InputStream in = Files.newInputStream(from);
        OutputStream out = new BufferedOutputStream(new TrickleFile(to), SYNC_BYTES / 8)) {
      in.transferTo(out);
    }
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int room = Math.min(length - done, SYNC_BYTES - unsyncedBytes);
      int written = channel.write(ByteBuffer.wrap(bytes, offset + done, room));
      done += written;
      unsyncedBytes += written;
      if (unsyncedBytes == SYNC_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (channel) {
        channel.force(true);
      }
    }
  }
}
