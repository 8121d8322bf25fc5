package dev.cenotaph.iceberg;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import java.util.function.BiFunction;

/**
 * Judges a table's rows, and is the only code that gives a meaning to a missing generation.
 *
 * <p>A column may have been replaced before the first round, and leave no trace. So a row without a
 * generation is known to be of the first only if its subject had no other when the seal began to
 * guard the column. Any other such row is dead only while all of its subject's rows are.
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
    return generation == OwnerColumns.NO_GENERATION
        ? ofUnknown((fences, guess) -> fences.of(subject, guess))
        : now.of(subject, generation);
  }

  @Override
  public Fate of(byte[] bytes, int from, int length, long generation) {
    return generation == OwnerColumns.NO_GENERATION
        ? ofUnknown((fences, guess) -> fences.of(bytes, from, length, guess))
        : now.of(bytes, from, length, generation);
  }

  private Fate ofUnknown(BiFunction<Fences, Long, Fate> fate) {
    Fate asFirst = fate.apply(now, 1L);
    if (asFirst == Fate.LIVE
        || fate.apply(guardedSince, 1L) == Fate.LIVE
        || fate.apply(now, Long.MAX_VALUE) != Fate.LIVE) {
      return asFirst;
    }
    doubted = true;
    return Fate.DISPUTED;
  }
}
