package dev.cenotaph.authority.storage;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Moves a machine's files between its working folder and its snapshots. */
public final class Folders {
  private Folders() {}

  /** A node's data folder, which only its owner may enter: it holds the signing key in clear. */
  public static Path dataOf(NodeConfig config) throws IOException {
    Path data = Path.of(config.self().dataDir()).toAbsolutePath().normalize();
    DurableFiles.createFolder(data);
    PrivateFiles.restrict(data);
    return data;
  }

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
