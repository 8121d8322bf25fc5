package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a store may keep the bytes of erased rows, and how it is backed up and patrolled. A null
 * field has its default.
 */
public record Schedule(
    @Nullable Integer purgeDeadlineS,
    @Nullable Integer backupRetentionS,
    @Nullable Integer patrolEveryS,
    @Nullable Integer patrolPercent,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer backupEveryS) {
  public static final Schedule DEFAULT = new Schedule(null, null, null, null);

  public Schedule {
    checkPositive(purgeDeadlineS, "purge_deadline_s");
    checkPositive(backupRetentionS, "backup_retention_s");
    checkPositive(backupEveryS, "backup_every_s");
    checkPositive(patrolEveryS, "patrol_every_s");
    checkPositive(patrolPercent, "patrol_percent");
    checkArgument(
        patrolPercent == null || patrolPercent <= 100,
        "patrol_percent is at most 100, not %s",
        patrolPercent);
  }

  public Schedule(
      @Nullable Integer purgeDeadlineS,
      @Nullable Integer backupRetentionS,
      @Nullable Integer patrolEveryS,
      @Nullable Integer patrolPercent) {
    this(purgeDeadlineS, backupRetentionS, patrolEveryS, patrolPercent, null);
  }

  /**
   * The longest time from a node's confirmation of an erasure until its bytes have left the store's
   * data and log.
   */
  public Duration purgeDeadline() {
    return orElse(purgeDeadlineS, Duration.ofHours(1));
  }

  /** The longest time for which a backup is kept. */
  public Duration backupRetention() {
    return orElse(backupRetentionS, Duration.ofDays(7));
  }

  /** The age at which a copy's newest backup is followed by another, well before it expires. */
  public Duration backupEvery() {
    return Comparators.min(
        orElse(backupEveryS, Duration.ofDays(1)), backupRetention().dividedBy(2));
  }

  /** The least time from the start of one pass of the patrol to the start of the next. */
  public Duration patrolEvery() {
    return orElse(patrolEveryS, Duration.ofMinutes(10));
  }

  /** The percentage of one thread's time that the patrol takes during a pass. */
  public int patrolShare() {
    return patrolPercent == null ? 1 : patrolPercent;
  }

  private static Duration orElse(@Nullable Integer seconds, Duration usual) {
    return seconds == null ? usual : Duration.ofSeconds(seconds);
  }

  private static void checkPositive(@Nullable Integer seconds, String field) {
    checkArgument(seconds == null || seconds > 0, "%s must be at least 1, not %s", field, seconds);
  }
}
