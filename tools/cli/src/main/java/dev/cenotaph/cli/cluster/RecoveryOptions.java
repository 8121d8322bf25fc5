package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.NodeConfig;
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

  NodeConfig withChosenArchive(NodeConfig config) {
    checkArgument(archive == null || !noArchive, "Give --archive or --no-archive, not both");
    if (archive != null) {
      return config.withArchive(
          new ArchiveSettings(archive.toAbsolutePath().toString(), ArchiveSettings.DAILY_S));
    }
    return config;
  }
}
