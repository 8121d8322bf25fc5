package dev.cenotaph.engines;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/**
 * Keeps the symbolic links that a library is about to delete. A link is all that leads to the rows
 * on another disk, and no purge passes while a copy's folders hold one.
 */
public final class KeptLinks {
  private static final String MARK = "linked-";

  private KeptLinks() {}

  /**
   * Gives each link in a folder a second name.
   *
   * @param asTrash makes a name whose file the engine deletes at its next start. An operator has
   *     put the file in the link's place by then.
   */
  public static void keepAll(Path folder, UnaryOperator<String> asTrash) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      keep(file, asTrash);
    }
  }

  /** Throws if the folder holds a link. */
  static void refuseIn(Path folder) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      if (Files.isSymbolicLink(file)) {
        throw FileTrees.linkRefused(file);
      }
    }
  }

  /** Gives one file a second name, if it is a link. */
  public static void keep(Path file, UnaryOperator<String> asTrash) throws IOException {
    String name = file.getFileName().toString();
    if (Files.isSymbolicLink(file) && !name.contains(MARK)) {
      try {
        Files.createSymbolicLink(
            file.resolveSibling(asTrash.apply(MARK + name)), Files.readSymbolicLink(file));
        DurableFiles.sync(file.resolveSibling(""));
      } catch (FileAlreadyExistsException | NoSuchFileException keptBefore) {
        // An earlier call has kept it.
      }
    }
  }
}
