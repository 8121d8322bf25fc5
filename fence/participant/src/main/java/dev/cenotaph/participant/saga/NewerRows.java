package dev.cenotaph.participant.saga;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Directives;

/**
 * Keeps a built-in store or a bucket from deleting <em>newer rows</em>: those of an erased subject
 * whose generation is above the tombstone's. Thread-safe.
 *
 * <p>The gate admits no such row. So it was planted, or the authority has forgotten a reopening and
 * it is a live customer's. Only an operator can tell which. Until one reopens the subject or orders
 * the rows' deletion, they stay hidden and their erasure stays partial.
 *
 * <p>An external store's rows need not carry a true generation, so it deletes them all.
 */
public final class NewerRows {
  private final boolean spared;
  private final FenceLog fences;
  private volatile Positions ordered = Positions.NONE;

  public NewerRows(boolean spared, FenceLog fences) {
    this.spared = spared;
    this.fences = fences;
  }

  /** What an erasure's status says while it waits for an operator. */
  public static String explain(long rows) {
    return rows
        + " rows are newer than the erasure, and are hidden but kept. If the subject has returned,"
        + " reopen it. If not, run cenotaph delete-newer-rows";
  }

  void obey(Directives directives) {
    if (directives.hasDeleteNewerRows() || !ordered.isEmpty()) {
      ordered = Positions.from(directives.getDeleteNewerRows());
    }
  }

  /** The part of an erasure's rows that may be deleted. */
  Target deletable(Target dead) {
    return spared && dead.throughGeneration() > dead.tombstone() && !isOrdered(dead.subject())
        ? new Target(dead.subject(), dead.tombstone(), dead.tombstone())
        : dead;
  }

  /** Whether a row is newer than a tombstone that stands, and must be kept. */
  public boolean keeps(String subject, long generation) {
    long now = fences.generation(subject);
    return spared && Generations.isTombstone(now) && generation > now && !isOrdered(subject);
  }

  /** An order ends with the tombstone that it names. */
  private boolean isOrdered(String subject) {
    Positions orders = ordered;
    if (orders.isEmpty()) {
      return false;
    }
    long[] history = fences.history(subject);
    return history.length > 0 && orders.contains(history[history.length - 1]);
  }
}
