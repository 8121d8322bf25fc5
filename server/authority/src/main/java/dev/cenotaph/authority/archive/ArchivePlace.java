package dev.cenotaph.authority.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells an archive that is not mounted from a new one. The node's own disk records where it has
 * archived, and there it never makes the cluster's folder again.
 *
 * @param folder the node's part, inside the cluster's folder, inside the configured one
 * @param record a file in the node's data folder
 */
record ArchivePlace(Path folder, Path record) {
  /** Makes the node's folder, unless the archive is missing. */
  void prepare() throws IOException {
    Path cluster = requireNonNull(folder.getParent());
    Path root = requireNonNull(cluster.getParent());
    if (!Files.isDirectory(root)) {
      throw new IOException("The folder " + root + " does not exist");
    }
    boolean begun = Files.exists(record) && Files.readString(record).equals(cluster.toString());
    if (begun && !Files.isDirectory(cluster)) {
      throw new IOException(
          "The archive in "
              + cluster
              + " is gone. Mount it, or make that folder to begin a new one");
    }
    DurableFiles.createFolder(folder);
    if (!begun) {
      new FolderDisk(requireNonNull(record.getParent()))
          .replace(record.getFileName().toString(), cluster.toString().getBytes(UTF_8));
    }
  }
}
