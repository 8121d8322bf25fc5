package dev.cenotaph.authority.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A node's Raft folders as one zip file: a backup, or a survivor's state on its way to a recovery.
 * It knows nothing of what the machines keep. The manifest comes last, so a cut file lacks it.
 */
final class BackupZip {
  private static final int FORMAT = 1;
  private static final String MANIFEST = "manifest.json";

  record Manifest(int format, String cluster, String node, long takenAtMs) {
    Manifest {
      checkArgument(
          format == FORMAT, "this release reads backups of format %s, not %s", FORMAT, format);
    }

    static Manifest now(NodeConfig config) {
      return new Manifest(FORMAT, config.cluster().id(), config.name(), System.currentTimeMillis());
    }
  }

  private BackupZip() {}

  /** Closes the stream. The folder must not change meanwhile. */
  static void pack(Path raft, Manifest manifest, OutputStream to) throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(to)) {
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : files(raft)) {
        zip.putNextEntry(new ZipEntry(raft.relativize(file).toString()));
        Files.copy(file, zip);
      }
      zip.putNextEntry(new ZipEntry(MANIFEST));
      zip.write(Json.MAPPER.writeValueAsBytes(manifest));
    }
  }

  /** Fails unless every file is there and matches its checksum. */
  static Manifest unpack(Path archive, Path raft) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Path file = raft.resolve(entry.getName()).normalize();
        if (!file.startsWith(raft)) {
          throw new IOException("it names a file outside its folder");
        }
        Files.createDirectories(file.resolveSibling(""));
        Files.copy(zip, file);
      }
    }
    if (!Files.exists(raft.resolve(MANIFEST))) {
      throw new IOException("it is cut short, or is no backup of the authority");
    }
    return Json.read(raft.resolve(MANIFEST), Manifest.class);
  }

  /** Closing Ratis's lock file, even after a read, would release a running node's lock on it. */
  private static List<Path> files(Path raft) throws IOException {
    return FileTrees.walk(raft).stream()
        .filter(Files::isRegularFile)
        .filter(p -> !p.endsWith("in_use.lock"))
        .toList();
  }
}
