package dev.cenotaph.store.data;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;

/** Operations on whole folders. */
public final class Folders {
  /** Deletes a folder if it is there, and says whether it has finished. */
  interface Deleter {
    boolean delete(Path folder) throws IOException;
  }

  private Folders() {}

  /** Deletes a file or folder that may hold rows, if it is there. See {@link Links}. */
  public static void delete(Path path) throws IOException {
    Links.refuse(path);
    FileTrees.delete(path);
  }

  /** Takes a folder from its name in one step, so that a crash cannot leave part of it there. */
  public static void retire(Path folder) throws IOException {
    Links.refuse(folder);
    Path trash = trashBeside(folder);
    delete(trash);
    if (Files.exists(folder)) {
      DurableFiles.rename(folder, trash);
      FileTrees.delete(trash);
    }
  }

  /** The same, with a deleter that may stop early. A later call can then continue. */
  static boolean retire(Path folder, Deleter deleter) throws IOException {
    Path trash = trashBeside(folder);
    if (Files.exists(folder) && deleter.delete(trash)) {
      DurableFiles.rename(folder, trash);
    }
    return !Files.exists(folder) && deleter.delete(trash);
  }

  static Path trashBeside(Path folder) {
    return folder.resolveSibling("trash");
  }

  /** Copies a folder's contents into an empty one. */
  static void copy(Path from, Path to) throws IOException {
    List<Path> paths = FileTrees.walk(from);
    for (Path path : paths.subList(1, paths.size())) {
      Path copy = to.resolve(from.relativize(path));
      if (Files.isDirectory(path)) {
        Files.copy(path, copy);
      } else {
        BulkFiles.copy(path, copy);
      }
    }
  }

  /** Durably gives each file that has another name bytes of its own. */
  static void unshare(Path folder) throws IOException {

    List<Path> paths = FileTrees.walk(folder);
    for (Path file : paths) {
      if (Files.isRegularFile(file, NOFOLLOW_LINKS)
          && (int) Files.getAttribute(file, "unix:nlink") > 1) {
        Path copy = file.resolveSibling(file.getFileName() + ".new");
        BulkFiles.copy(file, copy);
        Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    sync(paths.stream().filter(Files::isDirectory).toList());
  }

  static void sync(Path folder) throws IOException {
    sync(FileTrees.walk(folder));
  }

  /** In parallel, so that the file system can commit many small files together. */
  static void sync(Collection<Path> paths) throws IOException {
    try {
      paths.parallelStream().forEach(path -> Io.run(() -> DurableFiles.sync(path)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static long bytes(Path folder) throws IOException {
    long bytes = 0;
    for (Path path : FileTrees.walk(folder)) {
      bytes += Files.size(path);
    }
    return bytes;
  }
}
