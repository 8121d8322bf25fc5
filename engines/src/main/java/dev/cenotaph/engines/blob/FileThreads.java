package dev.cenotaph.engines.blob;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Overlaps syncs or deletions of many files, each of which mostly waits for the disk. */
final class FileThreads implements AutoCloseable {
  private static final int THREADS_PER_CALL = 16;
  private static final int LEAST_FILES_PER_THREAD = 4;

  /** Grows with the callers, so that a sweep never queues behind a flush. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("blob-files-%d").setDaemon(true).build());

  /** Something to do to a file. */
  interface Operation {
    void on(Path file) throws IOException;
  }

  /** Returns or throws only when no thread is still at work. */
  void forEach(List<Path> files, Operation operation) throws IOException {
    int share = LEAST_FILES_PER_THREAD + files.size() / THREADS_PER_CALL;
    if (files.size() <= share) {
      inTurn(files, operation);
      return;
    }
    try {
      CompletableFuture.allOf(
              Lists.partition(files, share).stream()
                  .<Runnable>map(part -> () -> Io.run(() -> inTurn(part, operation)))
                  .map(work -> CompletableFuture.runAsync(work, threads))
                  .toArray(CompletableFuture[]::new))
          .join();
    } catch (CompletionException e) {
      throw new IOException("An operation on the blobs' files failed", e.getCause());
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private static void inTurn(List<Path> files, Operation operation) throws IOException {
    for (Path file : files) {
      operation.on(file);
    }
  }
}
