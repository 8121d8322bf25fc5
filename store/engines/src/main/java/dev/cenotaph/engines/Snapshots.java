package dev.cenotaph.engines;

import dev.cenotaph.core.BulkFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What engines have in common when they fill a {@link RowEngine#snapshot}. */
public final class Snapshots {
  private Snapshots() {}

  /**
   * Puts a synced file that never changes into another folder, which the caller then syncs. It is a
   * hard link, or a copy where no link can be made, as between two file systems.
   */
  public static void share(Path file, Path folder) throws IOException {
    shareAs(file, folder.resolve(file.getFileName()));
  }

  /** The same, under another name. */
  public static void shareAs(Path file, Path shared) throws IOException {
    try {
      Files.createLink(shared, file);
    } catch (FileSystemException cannotLink) {
      BulkFiles.copy(file, shared);
    }
  }
}
