package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ArchiveSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * {@code archive.json} in a cluster's folder, from which the authority nodes' configuration gets
 * its archive.
 */
public record ArchiveFile(int format, @Nullable ArchiveSettings archive) {
  private static final int FORMAT = 1;

  /** A file of its own, since 0.5.0 must still be able to read node.json. */
  private static final String FORMER = "former-archive";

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
    ArchiveSettings former = read(dir);
    if (former != null && (archive == null || !archive.folder().equals(former.folder()))) {
      DurableFiles.replace(dir.resolve(FORMER), former.folder().getBytes(UTF_8));
      for (Path home : ClusterEdits.homesIn(dir)) {
        copyFormer(dir, home);
      }
    }
    Secrets.write(in(dir), new ArchiveFile(FORMAT, archive));
    ClusterEdits.editAuthority(configs, config -> config.withArchive(archive));
  }

  /** The last archive that was unset or replaced, by a cluster's folder or a host's bundle. */
  public static Optional<Path> former(Path home) throws IOException {
    Path record = home.resolve(FORMER);
    return Files.exists(record) ? Optional.of(Path.of(Files.readString(record))) : Optional.empty();
  }

  static void copyFormer(Path dir, Path bundle) throws IOException {
    if (Files.exists(dir.resolve(FORMER))) {
      DurableFiles.replace(bundle.resolve(FORMER), Files.readAllBytes(dir.resolve(FORMER)));
    }
  }

  private static Path in(Path dir) {
    return dir.resolve("archive.json");
  }
}
