package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How long a store may keep the bytes of erased rows. A null field has its default. */
public record Schedule(@Nullable Integer purgeDeadlineS, @Nullable Integer backupRetentionS) {
  public static final Schedule DEFAULT = new Schedule(null, null);

  public Schedule {
    checkPositive(purgeDeadlineS, "purge_deadline_s");
    checkPositive(backupRetentionS, "backup_retention_s");
  }

  /** From an erasure until its bytes have left the store's data and log. */
  public Duration purgeDeadline() {
    return orElse(purgeDeadlineS, Duration.ofHours(1));
  }

  /** From the taking of a backup until it is deleted. */
  public Duration backupRetention() {
    return orElse(backupRetentionS, Duration.ofDays(7));
  }

  private static Duration orElse(@Nullable Integer seconds, Duration usual) {
    return seconds == null ? usual : Duration.ofSeconds(seconds);
  }

  private static void checkPositive(@Nullable Integer seconds, String field) {
    checkArgument(seconds == null || seconds > 0, "%s must be at least 1, not %s", field, seconds);
  }
}
