package dev.cenotaph.engines.blob;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The files and folders that have changed since they were last synced. */
final class Unsynced {
  /** Syncs that overlap share a commit of the file system's journal. */
  private static final int THREADS = 16;

  private static final int MAX_PATHS = 200_000;

  private final Set<Path> paths = ConcurrentHashMap.newKeySet();

  /** Notes a change that has been made. If too many wait, the caller pays for syncing them. */
  void add(Path path) throws IOException {
    paths.add(path);
    if (paths.size() > MAX_PATHS) {
      sync();
    }
  }

  void forget(Path deleted) {
    paths.remove(deleted);
  }

  synchronized void sync() throws IOException {
    List<Path> due = List.copyOf(paths);
    due.forEach(paths::remove);
    ExecutorService threads =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("blob-sync-%d").setDaemon(true).build());
    try {
      CompletableFuture.allOf(
              Lists.partition(due, 1 + due.size() / THREADS).stream()
                  .map(part -> CompletableFuture.runAsync(() -> Io.run(() -> sync(part)), threads))
                  .toArray(CompletableFuture[]::new))
          .join();
    } catch (CompletionException e) {
      throw new IOException("Cannot sync the blobs", e.getCause());
    } finally {
      threads.shutdown();
    }
  }

  private static void sync(List<Path> part) throws IOException {
    for (Path path : part) {
      syncOrParent(path);
    }
  }

  /** If a path has gone meanwhile, what must last is its absence. */
  private static void syncOrParent(Path path) throws IOException {
    try {
      DurableFiles.sync(path);
    } catch (NoSuchFileException e) {
      Path parent = path.getParent();
      if (parent == null) {
        throw e;
      }
      syncOrParent(parent);
    }
  }
}
