package dev.cenotaph.core;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File system changes that survive a power cut once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Syncs a file's contents, or a folder's list of names. Libraries call back on threads that they
   * have interrupted, where any other kind of channel would fail as if the disk had.
   */
  public static void sync(Path path) throws IOException {
    try (var channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates a folder and any parents that are missing, for their owner alone. */
  public static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(parent(folder));
      Files.createDirectories(folder, PrivateFiles.FOLDER);
      sync(parent(folder));
    }
  }

  /** Replaces a file's contents; a crash leaves the old ones or the new. */
  public static void replace(Path file, byte[] contents) throws IOException {
    replace(file, out -> out.write(contents));
  }

  public static void replace(Path file, Contents contents) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try (OutputStream out = PrivateFiles.newOutputStream(draft)) {
      contents.writeTo(out);
    }
    sync(draft);
    rename(draft, file);
  }

  /** Renames a file or folder whose contents are already synced. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parent(to));
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
