package dev.cenotaph.authority.proof;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.authority.api.Calls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Renders the next few pieces of a long answer in parallel, and sends them in order. */
final class ParallelRenderer implements AutoCloseable {
  private static final int THREADS = 4;

  private final OutputStream out;
  private final Queue<CompletableFuture<ByteArrayOutputStream>> ahead = new ArrayDeque<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("export-%d").build());

  ParallelRenderer(OutputStream out) {
    this.out = out;
  }

  /** Throws what an earlier piece threw, and then nothing after that piece has been sent. */
  void add(Consumer<OutputStream> piece) throws IOException {
    sendUntil(2 * THREADS);
    ahead.add(
        CompletableFuture.supplyAsync(
            () -> {
              ByteArrayOutputStream bytes = new ByteArrayOutputStream();
              piece.accept(bytes);
              return bytes;
            },
            threads));
  }

  void finish() throws IOException {
    sendUntil(0);
    out.flush();
  }

  /** Interrupts no thread, because that would close a file that it was reading. */
  @Override
  public void close() {
    ahead.forEach(piece -> piece.cancel(false));
    threads.shutdown();
  }

  private void sendUntil(int left) throws IOException {
    while (ahead.size() > left) {
      Calls.await(ahead.remove()).writeTo(out);
    }
  }
}
