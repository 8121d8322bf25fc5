package dev.cenotaph.bench.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a {@link History} from any number of threads. They wait only if the disk falls behind. */
public final class Recorder {
  private static final int EVENTS_PER_PART = 250_000;
  private static final int FEWEST_PARTS = 64;
  private static final int MOST_PARTS = 8192;
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int MOST_WAITING_BUFFERS = 8192;

  /**
   * The history need not be durable. But left alone, the kernel writes half a minute of it at once,
   * and the servers' syncs on the same disk wait for that. No sync is made while many buffers wait.
   */
  private static final int BUFFERS_PER_SYNC = 8;

  private final History history;
  private final Part[] parts;
  private final Semaphore room = new Semaphore(MOST_WAITING_BUFFERS);
  private final ExecutorService disk =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("history").setDaemon(true).build());
  private volatile @Nullable IOException failure;

  /** The estimate sets the number of parts, and so the memory that the checker needs. */
  public Recorder(History history, long expectedEvents) throws IOException {
    this.history = history;
    Files.createDirectories(history.folder());
    long count = Math.max(FEWEST_PARTS, Math.min(MOST_PARTS, expectedEvents / EVENTS_PER_PART));
    parts =
        IntStream.range(0, (int) count)
            .mapToObj(i -> new Part(history.part(i)))
            .toArray(Part[]::new);
  }

  public void add(Event event) {
    parts[Math.floorMod(event.subject(), parts.length)].add(event);
  }

  /** Ends the history. */
  public void finish(Manifest manifest) throws IOException {
    stop();
    IOException failed = failure;
    if (failed != null) {
      throw new IOException("Cannot write the history: " + failed.getMessage(), failed);
    }
    Json.MAPPER.writeValue(history.manifestFile().toFile(), manifest);
  }

  /** Writes out what has been added, and drops later events. */
  public void stop() {
    for (Part part : parts) {
      part.close();
    }
    disk.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(disk);
  }

  private final class Part {
    private final Path file;
    private byte[] buffer = new byte[BUFFER_BYTES];
    private CodedOutputStream out = CodedOutputStream.newInstance(buffer);
    private boolean closed;

    /** Starts anywhere, so that the parts do not all sync at once. */
    private int appends = ThreadLocalRandom.current().nextInt(BUFFERS_PER_SYNC);

    Part(Path file) {
      this.file = file;
    }

    synchronized void add(Event event) {
      if (closed) {
        return;
      }
      try {
        EventCodec.write(event, out);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (out.spaceLeft() < EventCodec.MOST_BYTES) {
        handOver();
      }
    }

    synchronized void close() {
      if (!closed) {
        handOver();
      }
      closed = true;
    }

    private void handOver() {
      byte[] full = buffer;
      int length = out.getTotalBytesWritten();
      buffer = new byte[BUFFER_BYTES];
      out = CodedOutputStream.newInstance(buffer);
      room.acquireUninterruptibly();
      disk.execute(() -> append(full, length));
    }

    private void append(byte[] bytes, int length) {
      try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
        Channels.newOutputStream(channel).write(bytes, 0, length);
        if (++appends % BUFFERS_PER_SYNC == 0
            && room.availablePermits() > MOST_WAITING_BUFFERS * 7 / 8) {
          channel.force(false);
        }
      } catch (IOException e) {
        failure = e;
      } finally {
        room.release();
      }
    }
  }
}
