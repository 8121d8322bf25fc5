package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ArchiveSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code archive.json} in a cluster's folder, from which the authority nodes' configuration gets
 * its archive.
 */
public record ArchiveFile(int format, @Nullable ArchiveSettings archive) {
  private static final int FORMAT = 1;

  public ArchiveFile {
    Formats.check(format, FORMAT);
  }

  static @Nullable ArchiveSettings read(Path dir) {
    return Files.exists(in(dir)) ? Json.read(in(dir), ArchiveFile.class).archive() : null;
  }

  /** Saves the settings, and puts them in the configuration of the folder's authority nodes. */
  public static void write(Path dir, @Nullable ArchiveSettings archive) throws IOException {
    List<Path> configs = ClusterEdits.configsIn(dir);
    // The folder that init wrote is for other hosts, whose mounts cannot be seen from here.
    if (archive != null && !Files.isDirectory(dir.resolve("hosts"))) {
      checkArgument(
          Files.isDirectory(Path.of(archive.folder())),
          "The folder %s does not exist; make it or mount it first",
          archive.folder());
    }
    Secrets.write(in(dir), new ArchiveFile(FORMAT, archive));
    ClusterEdits.editAuthority(configs, config -> config.withArchive(archive));
  }

  private static Path in(Path dir) {
    return dir.resolve("archive.json");
  }
}
