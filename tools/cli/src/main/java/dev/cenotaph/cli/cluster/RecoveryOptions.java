package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.archive.LastArchive;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.launcher.ArchiveFile;
import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What an operator may tell a recovery or a restore of the authority. */
final class RecoveryOptions {
  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      description = "A store or authority node that is gone for good. This is audited.")
  SortedSet<String> lost = new TreeSet<>();

  @Option(
      names = "--overrule",
      split = ",",
      paramLabel = "NODE",
      description =
          "A node, or \"backup\", whose fence log disagrees and is not to be followed. Subjects that only it erased are erased anew, unless they are held. This is audited.")
  SortedSet<String> overruled = new TreeSet<>();

  @Option(
      names = "--unread",
      split = ",",
      paramLabel = "AGENT",
      description =
          "An agent whose server is down and cannot be started. Subjects that only the server has erased are live until you recover again. This is audited.")
  SortedSet<String> unread = new TreeSet<>();

  @Option(
      names = "--archive",
      paramLabel = "FOLDER",
      description = "The archive, if it is not where the node's configuration says.")
  @Nullable Path archive;

  @Option(
      names = "--no-archive",
      description =
          "Do without the archive. No store then serves until you have repeated the erasures that only it had.")
  boolean noArchive;

  @Option(
      names = "--keys",
      paramLabel = "FILE",
      description =
          "The newest public key file from before the loss. Its keys stay listed, so that what they signed can still be checked.")
  @Nullable Path keys;

  @Option(
      names = "--spare",
      paramLabel = "SUBJECT",
      description =
          "A subject whose erasure the command has listed as in doubt, and whose rows must stay. They are held, and the request waits. This is audited.")
  SortedSet<String> spared = new TreeSet<>();

  @Option(
      names = "--erase-doubtful",
      description = "Erase each other subject whose erasure is in doubt. This is audited.")
  boolean eraseDoubtful;

  @Option(
      names = "--keep-token",
      paramLabel = "NAME",
      description =
          "A token whose revocation the command has listed as in doubt, and that must work. This is audited.")
  SortedSet<String> keptTokens = new TreeSet<>();

  @Option(
      names = "--revoke-doubtful",
      description = "Revoke each other token whose revocation is in doubt. This is audited.")
  boolean revokeDoubtful;

  @Option(names = "--yes", description = "Do not ask before the authority's state is replaced.")
  boolean yes;

  /**
   * The archive that the node's disk last wrote to may be an erasure's only witness, so a changed
   * setting does not excuse the recovery from it. A disk that names none may be empty or old, so
   * the archive that was last unset or replaced stands in for it.
   */
  NodeConfig withChosenArchive(NodeConfig config, Path home) throws IOException {
    checkArgument(archive == null || !noArchive, "Give --archive or --no-archive, not both");
    if (archive != null) {
      return withArchive(config, archive);
    }
    Path last =
        new LastArchive(Path.of(config.self().dataDir()))
            .root()
            .orElse(ArchiveFile.former(home).orElse(null));
    ArchiveSettings configured = config.archive();
    if (last == null || (configured != null && last.equals(Path.of(configured.folder())))) {
      return config;
    }
    if (noArchive) {
      // An archive that is known and not read keeps the stores closed.
      return withArchive(config, last);
    }
    throw new Failure(
        Failure.Kind.REFUSED,
        """
        %s may have written to an archive that is no longer set, and that may alone have some \
        erasures. Give --archive %s, or name a newer archive if the authority has served with one. \
        If it is lost, give --no-archive.\
        """
            .formatted(config.name(), last));
  }

  private static NodeConfig withArchive(NodeConfig config, Path folder) {
    return config.withArchive(
        new ArchiveSettings(folder.toAbsolutePath().toString(), ArchiveSettings.DAILY_S));
  }
}
