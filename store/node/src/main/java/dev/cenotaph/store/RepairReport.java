package dev.cenotaph.store;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What accepting a loss kept.
 *
 * @param kept the copy that the node now starts from; null on a replica, which seeds itself
 * @param others the other copies that were found
 * @param absent the replicas and copies that did not answer, and keep whatever more they hold
 * @param recordedOffset how far the authority knew the lost log to have reached
 * @param setAside the backup in which the node's own data went, if it had rows that were given up.
 *     Otherwise the remains of its log, if those may hold writes that could not be added
 * @param fromLog the writes that the remains of logs added to the copy that was kept
 */
public record RepairReport(
    @Nullable Copy kept,
    List<Copy> others,
    List<String> absent,
    long recordedOffset,
    @Nullable String setAside,
    List<Stretch> fromLog) {
  public static final String FROM_LOG = "from_log";

  /** A node of 0.4.0 sends no {@code fromLog}. */
  public RepairReport {
    fromLog = Objects.requireNonNullElse(fromLog, List.of());
  }

  /** The offsets after one, up to and including another. */
  public record Stretch(long after, long through) {}

  /**
   * One surviving copy of a shard.
   *
   * @param backup its folder, if it is one of the primary's backups
   * @param offset how much of the log it holds
   */
  public record Copy(String node, @Nullable String backup, long offset) {}
}
