package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.iceberg.parquet.OwnerColumns;

/**
 * Judges a table's rows, and is the only code that gives a meaning to a missing generation.
 *
 * <p>A column may have been replaced before the first round, and leave no trace. So a row without a
 * generation is known to be of the first only if its subject had no other when the seal began to
 * guard the column. Any other such row is dead only while all of its subject's rows are, or once an
 * operator has called it old.
 */
final class RowFences implements Fences {
  private final Fences now;
  private final Fences guardedSince;
  private volatile boolean doubted;

  RowFences(Fences now, Fences guardedSince) {
    this.now = now;
    this.guardedSince = guardedSince;
  }

  /** Whether any row was disputed for lack of a generation. */
  boolean hasDoubted() {
    return doubted;
  }

  @Override
  public FencePoint point() {
    return now.point();
  }

  @Override
  public Fate of(String subject, long generation) {
    if (generation != OwnerColumns.NO_GENERATION) {
      return now.of(subject, generation);
    }
    Fate asFirst = now.of(subject, 1);
    if (asFirst != Fate.DEAD
        || guardedSince.of(subject, 1) == Fate.LIVE
        || now.of(subject, Long.MAX_VALUE) != Fate.LIVE
        || calledOld(subject)) {
      return asFirst;
    }
    doubted = true;
    return Fate.DISPUTED;
  }

  @Override
  public Fate of(byte[] bytes, int from, int length, long generation) {
    if (generation != OwnerColumns.NO_GENERATION) {
      return now.of(bytes, from, length, generation);
    }
    return now.of(bytes, from, length, 1) == Fate.LIVE
        ? Fate.LIVE
        : of(new String(bytes, from, length, UTF_8), generation);
  }

  @Override
  public boolean calledOld(String subject) {
    return now.calledOld(subject);
  }
}
