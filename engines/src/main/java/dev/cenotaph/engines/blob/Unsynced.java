package dev.cenotaph.engines.blob;

import dev.cenotaph.core.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The files and folders that have changed since they were last synced. */
final class Unsynced {
  private static final int MAX_PATHS = 200_000;

  private final Set<Path> paths = ConcurrentHashMap.newKeySet();
  private final Path root;
  private final FileThreads threads;

  /** All its paths must be on the file system of {@code root}. */
  Unsynced(Path root, FileThreads threads) {
    this.root = root;
    this.threads = threads;
  }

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
    if (due.size() > DurableFiles.MOST_SINGLE_SYNCS) {
      DurableFiles.syncFileSystem(root);
    } else {
      threads.forEach(due, Unsynced::syncOrParent);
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
