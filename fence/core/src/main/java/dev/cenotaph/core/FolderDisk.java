package dev.cenotaph.core;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    File file = openUnsynced(name);
    if (!synced || file.size() == 0) {
      sync();
      synced = true;
    }
    return file;
  }

  @Override
  public @Nullable File openExisting(String name) {
    try {
      return new ChannelFile(folder.resolve(name), Set.of(READ, WRITE));
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public File openUnsynced(String name) {
    return Io.call(
        () ->
            new ChannelFile(folder.resolve(name), Set.of(CREATE, READ, WRITE), PrivateFiles.FILE));
  }

  @Override
  public Disk folder(String name) {
    return new FolderDisk(folder.resolve(name));
  }

  @Override
  public List<String> list() {
    return Io.call(() -> MoreFiles.listFiles(folder)).stream()
        .map(file -> file.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(folder.resolve(name));
  }

  @Override
  public long size(String name) {
    return Io.call(() -> Files.size(folder.resolve(name)));
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public void rename(String from, String to) {
    Io.run(() -> DurableFiles.rename(folder.resolve(from), folder.resolve(to)));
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

  @Override
  public void deleteUnsynced(String name) {
    Io.run(() -> Files.deleteIfExists(folder.resolve(name)));
  }

  @Override
  public void sync() {
    Io.run(() -> DurableFiles.sync(folder));
  }

  @Override
  public void freeAfter(String name, BooleanSupplier replacing) {
    Io.run(() -> BulkFiles.replaced(folder.resolve(name), replacing::getAsBoolean));
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  private static final class ChannelFile implements File {
    /** The JDK reads through a direct buffer of the whole length asked for, and keeps it. */
    private static final int MOST_READ_AT_ONCE = 128 << 10;

    /** Its threads last only while a disk is slow. */
    private static final Executor ASIDE =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("slow-sync").setDaemon(true).build());

    private final Path path;
    private final FileChannel channel;
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private volatile long size;

    ChannelFile(Path path, Set<OpenOption> options, FileAttribute<?>... attributes)
        throws IOException {
      this.path = path;
      channel = FileChannel.open(path, options, attributes);
      size = channel.size();
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void write(ByteBuffer bytes, long offset) {
      long end = offset + bytes.remaining();
      try {
        while (bytes.hasRemaining()) {
          channel.write(bytes, end - bytes.remaining());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      size = Math.max(size, end);
      unsyncedBytes.addAndGet(end - offset);
    }

    @Override
    public byte[] read(long offset, int length) {
      byte[] bytes = new byte[length];
      if (fill(bytes, offset).limit() < length) {
        throw new UncheckedIOException(new EOFException("Read past the end of a file"));
      }
      return bytes;
    }

    @Override
    public ByteBuffer readUpTo(long offset, int length) {
      return fill(new byte[length], offset);
    }

    private ByteBuffer fill(byte[] bytes, long offset) {
      int length = bytes.length;
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      for (int read = 0; buffer.position() < length && read >= 0; ) {
        buffer.limit(buffer.position() + Math.min(length - buffer.position(), MOST_READ_AT_ONCE));
        read = Io.call(() -> channel.read(buffer, offset + buffer.position()));
      }
      return buffer.flip();
    }

    @Override
    public void truncate(long newSize) {
      Io.run(() -> channel.truncate(newSize));
      size = newSize;
    }

    @Override
    public void sync() {
      sync(channel, unsyncedBytes.getAndSet(0));
    }

    private static void sync(FileChannel through, long bytes) {
      if (bytes == 0) {
        Io.run(() -> through.force(false));
      } else {
        Io.run(() -> DiskBudget.node().timeSync(bytes, () -> through.force(false)));
      }
    }

    /**
     * Linux reports a failed write once to each descriptor that was open by then. Of two syncs that
     * shared one, either could pass.
     */
    @Override
    public SyncAside syncAside() {
      FileChannel own = Io.call(() -> FileChannel.open(path, WRITE));
      return new SyncAside() {
        @Override
        public void start(Consumer<@Nullable UncheckedIOException> ended) {
          long bytes = unsyncedBytes.getAndSet(0);
          ASIDE.execute(() -> ended.accept(syncAndClose(own, bytes)));
        }

        @Override
        public void cancel() {
          Io.run(own::close);
        }
      };
    }

    private static @Nullable UncheckedIOException syncAndClose(FileChannel own, long bytes) {
      try (own) {
        sync(own, bytes);
        return null;
      } catch (IOException e) {
        return new UncheckedIOException(e);
      } catch (UncheckedIOException e) {
        return e;
      }
    }

    @Override
    public void close() {
      Io.run(channel::close);
    }
  }
}
