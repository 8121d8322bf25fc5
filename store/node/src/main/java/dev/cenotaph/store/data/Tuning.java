package dev.cenotaph.store.data;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Trades disk against restart time. None of it affects safety.
 *
 * @param backupAfterBytes the least growth of its log at which a primary backs itself up
 * @param keepLogBytes how much log is kept for slow replicas even when backups cover it
 * @param checkpointRecords how many applied records bring a checkpoint forward
 * @param replicaPatience how long a replica may fail to follow before it says so
 * @param leavesSlowDisk whether a primary whose syncs are slow hands over to a quicker follower
 */
public record Tuning(
    long segmentBytes,
    long backupAfterBytes,
    long keepLogBytes,
    Duration checkpointInterval,
    long checkpointRecords,
    Duration replicaPatience,
    boolean leavesSlowDisk) {
  public static final Tuning DEFAULT =
      new Tuning(8L << 20, 256L << 20, 1L << 30, Duration.ofSeconds(30), 1_000_000);

  public Tuning(
      long segmentBytes,
      long backupAfterBytes,
      long keepLogBytes,
      Duration checkpointInterval,
      long checkpointRecords) {
    this(
        segmentBytes,
        backupAfterBytes,
        keepLogBytes,
        checkpointInterval,
        checkpointRecords,
        Duration.ofSeconds(10),
        true);
  }

  /**
   * The same, with backups up to half as far apart again. A shard's copies have equal logs, and
   * would otherwise all flush for a backup at once.
   */
  public Tuning staggered() {
    long bytes = backupAfterBytes + ThreadLocalRandom.current().nextLong(backupAfterBytes / 2);
    return new Tuning(
        segmentBytes,
        bytes,
        keepLogBytes,
        checkpointInterval,
        checkpointRecords,
        replicaPatience,
        leavesSlowDisk);
  }

  /**
   * The same, for tests whose copies share one disk, where a hand-over would gain nothing. See
   * journal/bugs/ci-races-store.md.
   */
  public Tuning onOneDisk() {
    return new Tuning(
        segmentBytes,
        backupAfterBytes,
        keepLogBytes,
        checkpointInterval,
        checkpointRecords,
        replicaPatience,
        false);
  }
}
