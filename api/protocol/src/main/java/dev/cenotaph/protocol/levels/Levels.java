package dev.cenotaph.protocol.levels;

import dev.cenotaph.protocol.Release;
import dev.cenotaph.protocol.v1.NodeRelease;
import java.util.Optional;

/** The feature levels at which this release can run, and the rules for comparing releases. */
public final class Levels {
  /** The first level that a cluster can have. Releases up to 0.3.0 had formats 1 to 3, and none. */
  public static final int FIRST = 4;

  /**
   * The lowest level at which this release serves, which is the last release's newest. It opens the
   * data of any lower one, and the authority's first command then raises the cluster to this.
   */
  public static final int OLDEST = 6;

  /** The level of release 0.5.0, for which whatever 0.4.0 would misread must wait. */
  public static final int OF_0_5 = 5;

  /** The level of release 0.6.0, for which whatever 0.5.0 would misread must wait. */
  public static final int OF_0_6 = 6;

  /** The level of release 0.7.0, for which whatever 0.6.0 would misread must wait. */
  public static final int OF_0_7 = 7;

  /** The first change after a release that its nodes would misread raises this by one. */
  public static final int NEWEST = 7;

  public static final NodeRelease THIS_RELEASE =
      NodeRelease.newBuilder()
          .setVersion(Release.VERSION)
          .setOldestLevel(OLDEST)
          .setNewestLevel(NEWEST)
          .build();

  private Levels() {}

  public static boolean supports(NodeRelease release, int level) {
    return release.getOldestLevel() <= level && level <= release.getNewestLevel();
  }

  /** The release that holds the cluster back more. */
  public static NodeRelease older(NodeRelease one, NodeRelease other) {
    return other.getNewestLevel() < one.getNewestLevel() ? other : one;
  }

  /** Whether a node's word about its release is fit to be stored and shown. */
  public static boolean wellFormed(NodeRelease release) {
    return release.getVersion().matches("[0-9A-Za-z.+-]{1,64}")
        && release.getOldestLevel() >= FIRST
        && release.getOldestLevel() <= release.getNewestLevel();
  }

  /** Why a node cannot run in a cluster at this level, if it cannot. */
  public static Optional<String> againstRunning(String node, NodeRelease release, int level) {
    if (supports(release, level)) {
      return Optional.empty();
    }
    boolean tooOld = release.getNewestLevel() < level;
    return Optional.of(
        "%s runs %s, which is too %s for the cluster's feature level %s. %s"
            .formatted(
                node,
                release.getVersion(),
                tooOld ? "old" : "new",
                level,
                tooOld
                    ? "Install the release that the other nodes run"
                    : "Run the release in between first, and then \"cenotaph upgrade\". Or stop every node, and start them all on this release"));
  }

  /** Why this process cannot work with another node at any level, if it cannot. */
  public static Optional<String> againstMeeting(String self, String other, NodeRelease release) {
    if (release.getOldestLevel() <= NEWEST && OLDEST <= release.getNewestLevel()) {
      return Optional.empty();
    }
    return Optional.of(
        "%s runs %s and %s runs %s, and those releases cannot run together. Stop every node, and start them all on the newer one"
            .formatted(other, release.getVersion(), self, Release.VERSION));
  }
}
