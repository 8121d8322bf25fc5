package dev.cenotaph.engines;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.ThreadLoop;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * For growing files whose writer must not wait for the {@link DiskBudget}, such as the engine loop.
 * The bytes stay in the page cache, and a thread sends them to the device a step at a time as the
 * budget allows. That only spreads the writing: whoever needs a file durable still syncs it, after
 * a {@link #catchUp}. Thread-safe.
 */
public final class WriteBehind implements AutoCloseable {
  /** Past this, writers wait. */
  private static final long MOST_OWED_BYTES = 256 << 20;

  private static final Duration LONGEST_CATCH_UP = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Consumer<ByteBuffer> UNMAPPER = unmapper();

  private final Path folder;
  private final long mostOwedBytes;
  private final DiskBudget budget = DiskBudget.node();
  private final ThreadLoop thread = new ThreadLoop("write-behind");
  private final AtomicLong owedBytes = new AtomicLong();
  private final DiskBudget.Debt debt;
  private volatile boolean closed;

  /** A failure to write spoils this folder, or ends the process; see {@link ScratchCopy}. */
  public WriteBehind(Path folder) {
    this(folder, MOST_OWED_BYTES);
  }

  WriteBehind(Path folder, long mostOwedBytes) {
    this.folder = folder;
    this.mostOwedBytes = mostOwedBytes;
    debt = budget.owe(() -> (double) owedBytes.get() / mostOwedBytes);
  }

  /** Follows a file, whose first bytes may be on the device already. */
  public Tail follow(Path file, long writtenBytes) {
    return new Tail(file, writtenBytes);
  }

  /** Creates a file and follows it. Closing the stream syncs nothing. */
  public OutputStream create(Path file) throws IOException {
    Tail tail = follow(file, 0);
    return new FilterOutputStream(Files.newOutputStream(file, CREATE_NEW, WRITE)) {
      private long size;

      @Override
      public void write(int b) throws IOException {
        write(new byte[] {(byte) b}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        size += length;
        tail.grewTo(size);
      }
    };
  }

  /** Whether a sync of its files would have little to write. */
  public boolean isCaughtUp() {
    return closed || owedBytes.get() <= 2L * DiskBudget.STEP_BYTES;
  }

  /** Waits until it {@link #isCaughtUp}. Writers that outrun the disk end the wait after a time. */
  public void catchUp() {
    long fromNanos = System.nanoTime();
    try (var unused = budget.dueIn(LONGEST_CATCH_UP)) {
      while (!isCaughtUp() && System.nanoTime() - fromNanos < LONGEST_CATCH_UP.toNanos()) {
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
  }

  /** Runs a task on its thread, once all that is owed now has been written. */
  public void execute(Runnable task) {
    thread.execute(task);
  }

  /** Leaves what is owed to the kernel. */
  @Override
  public void close() {
    closed = true;
    thread.close();
    debt.close();
  }

  private void writeOut(Path file, long from) {
    try {
      if (!closed) {
        budget.draw(DiskBudget.STEP_BYTES);
        syncStep(file, from);
      }
    } catch (IOException | UncheckedIOException e) {
      // The kernel reports a lost page once, so the owner's own sync might succeed.
      var unused = ScratchCopy.spoilOrHalt(folder, "Cannot write " + file, e);
    } finally {
      owedBytes.addAndGet(-DiskBudget.STEP_BYTES);
    }
  }

  /** Forcing a mapping is the only way in which Java can sync a part of a file. */
  private void syncStep(Path file, long from) throws IOException {
    FileChannel opened;
    try {
      opened = FileChannel.open(file, READ, WRITE);
    } catch (FileSystemException cannotOpen) {
      // It is deleted, or too many files are open. The owner's sync will carry these bytes.
      return;
    }
    try (FileChannel channel = opened) {
      // A mapping would lengthen a file that is being freed.
      if (channel.size() >= from + DiskBudget.STEP_BYTES) {
        MappedByteBuffer step =
            channel.map(FileChannel.MapMode.READ_WRITE, from, DiskBudget.STEP_BYTES);
        try {
          budget.timeSync(DiskBudget.STEP_BYTES, step::force);
        } finally {
          UNMAPPER.accept(step);
        }
      }
    }
  }

  /** Left to the collector, a mapping would keep a purged file's blocks for an unknown time. */
  private static Consumer<ByteBuffer> unmapper() {
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field field = type.getDeclaredField("theUnsafe");
      field.setAccessible(true);
      Object unsafe = field.get(null);
      var cleaner = type.getMethod("invokeCleaner", ByteBuffer.class);
      return buffer -> {
        try {
          cleaner.invoke(unsafe, buffer);
        } catch (ReflectiveOperationException e) {
          throw new LinkageError("Cannot unmap a file", e);
        }
      };
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This Java cannot unmap files", e);
    }
  }

  /** The end of one file, for one thread at a time. */
  public final class Tail {
    private final Path file;
    private long queuedBytes;

    private Tail(Path file, long writtenBytes) {
      this.file = file;
      queuedBytes = writtenBytes - writtenBytes % DiskBudget.STEP_BYTES;
    }

    /** Says how long the file now is. It waits only while too much is owed. */
    public void grewTo(long size) {
      for (; size - queuedBytes >= DiskBudget.STEP_BYTES; queuedBytes += DiskBudget.STEP_BYTES) {
        while (owedBytes.get() >= mostOwedBytes && !closed) {
          Uninterruptibles.sleepUninterruptibly(POLL);
        }
        long from = queuedBytes;
        owedBytes.addAndGet(DiskBudget.STEP_BYTES);
        thread.execute(() -> writeOut(file, from));
      }
    }
  }
}
