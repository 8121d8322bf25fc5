package dev.cenotaph.authority.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Moves a machine's files between its working folder and its snapshots. */
public final class Folders {
  private Folders() {}

  /** Leaves an empty folder, whatever was there. */
  public static void empty(Path folder) throws IOException {
    Files.createDirectories(folder);
    MoreFiles.deleteDirectoryContents(folder);
  }

  /** Copies a folder's files, with a hard link for each whose name says that it never changes. */
  public static void duplicate(Path from, Path to, Predicate<String> immutable) throws IOException {
    Files.createDirectories(to);
    for (Path file : MoreFiles.listFiles(from)) {
      String name = file.getFileName().toString();
      if (immutable.test(name)) {
        Files.createLink(to.resolve(name), file);
      } else {
        Files.copy(file, to.resolve(name));
      }
    }
  }
}
