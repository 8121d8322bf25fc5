package dev.cenotaph.core;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** A {@link Disk} on the file system. Interrupting a thread that uses a file closes that file. */
public final class FolderDisk implements Disk {
  private final Path folder;

  /** Whether the folder has been synced, with any names that an earlier process left unsynced. */
  private volatile boolean synced;

  public FolderDisk(Path folder) {
    this.folder = folder;
    Io.run(() -> DurableFiles.createFolder(folder));
  }

  @Override
  public File open(String name) {
    return Io.call(
        () -> {
          FileChannel channel =
              FileChannel.open(
                  folder.resolve(name), Set.of(CREATE, READ, WRITE), PrivateFiles.FILE);
          if (!synced || channel.size() == 0) {
            DurableFiles.sync(folder);
            synced = true;
          }
          return new ChannelFile(channel, channel.size());
        });
  }

  @Override
  public void delete(String name) {
    Io.run(
        () -> {
          if (Files.deleteIfExists(folder.resolve(name))) {
            DurableFiles.sync(folder);
          }
        });
  }

  private static final class ChannelFile implements File {
    /** The JDK reads through a direct buffer of the whole length asked for, and keeps it. */
    private static final int MOST_READ_AT_ONCE = 128 << 10;

    private final FileChannel channel;
    private volatile long size;

    ChannelFile(FileChannel channel, long size) {
      this.channel = channel;
      this.size = size;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] bytes) {
      long start = size;
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      while (buffer.hasRemaining()) {
        Io.run(() -> channel.write(buffer, start + buffer.position()));
      }
      size = start + bytes.length;
    }

    @Override
    public byte[] read(long offset, int length) {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      while (buffer.position() < length) {
        buffer.limit(buffer.position() + Math.min(length - buffer.position(), MOST_READ_AT_ONCE));
        if (Io.call(() -> channel.read(buffer, offset + buffer.position())) < 0) {
          throw new UncheckedIOException(new EOFException("Read past the end of a file"));
        }
      }
      return buffer.array();
    }

    @Override
    public void truncate(long newSize) {
      Io.run(() -> channel.truncate(newSize));
      size = newSize;
    }

    @Override
    public void sync() {
      Io.run(() -> channel.force(false));
    }

    @Override
    public void close() {
      Io.run(channel::close);
    }
  }
}
