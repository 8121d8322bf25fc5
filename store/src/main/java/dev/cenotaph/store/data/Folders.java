package dev.cenotaph.store.data;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on whole folders. */
public final class Folders {
  private Folders() {}

  /** The folder and all beneath it, each folder before its contents. */
  public static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Takes a folder from its name in one step, so that a crash cannot leave part of it there. */
  static void retire(Path folder) throws IOException {
    Path trash = trashBeside(folder);
    delete(trash);
    if (Files.exists(folder)) {
      DurableFiles.rename(folder, trash);
      delete(trash);
    }
  }

  static Path trashBeside(Path folder) {
    return folder.resolveSibling("trash");
  }

  /** Copies a folder's contents into an empty one. */
  static void copy(Path from, Path to) throws IOException {
    List<Path> paths = walk(from);
    for (Path path : paths.subList(1, paths.size())) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** In parallel, so that the file system can commit many small files together. */
  static void sync(Path folder) throws IOException {
    List<Path> paths = walk(folder);
    try {
      paths.parallelStream().forEach(path -> Io.run(() -> DurableFiles.sync(path)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static long bytes(Path folder) throws IOException {
    long bytes = 0;
    for (Path path : walk(folder)) {
      bytes += Files.size(path);
    }
    return bytes;
  }
}
