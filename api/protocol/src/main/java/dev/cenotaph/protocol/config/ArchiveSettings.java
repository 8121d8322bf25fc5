package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * Where the authority keeps its state outside the cluster.
 *
 * @param folder as each authority node's host sees it
 */
public record ArchiveSettings(String folder, long backupEveryS) {
  public static final long DAILY_S = 86_400;

  public ArchiveSettings {
    checkArgument(
        folder != null && Path.of(folder).isAbsolute(),
        "the archive's folder must be an absolute path");
    checkArgument(backupEveryS > 0, "the time between the archive's backups must be positive");
  }

  /** Each cluster has a folder of its own there, so that several can share a disk. */
  public Path of(ClusterMap cluster) {
    return Path.of(folder, cluster.id());
  }
}
