package dev.cenotaph.core;

/**
 * Ties a set of positions to the fence log that it speaks of. A recovery of the authority may give
 * a lost position to another erasure, and what a store's data or backup says of the old one must
 * not count for the new.
 *
 * <p>Stores keep sets without looking into them, so the tag is two more positions that no log can
 * reach: the set's last, and 58 bits of the log's hash there. Positions from 2^60 up are left
 * alone.
 */
public final class HistoryTag {
  private static final long SPAN = 1L << 58;
  private static final long THROUGH = 1L << 58;
  private static final long HASH = 1L << 59;
  private static final Positions LOG = Positions.range(1, THROUGH - 1);
  private static final Positions TAG = Positions.range(THROUGH, HASH + SPAN);

  private HistoryTag() {}

  /** A set that reaches beyond this copy of the log keeps the tag that it has. */
  public static Positions tagged(Positions set, FenceLog log) {
    long last = lastFence(set);
    return last > log.position() ? set : without(set).plus(tagAt(last, log));
  }

  /** The set's last position that a log can reach, or 0. */
  public static long lastFence(Positions set) {
    return set.intersect(LOG).last();
  }

  public static Positions without(Positions set) {
    return set.minus(TAG);
  }

  /**
   * Whether the set speaks of this log. One that an earlier release wrote has no tag, and counts
   * only if no position can have been given out twice.
   *
   * @param era the authority's, which is 0 until its first recovery
   */
  public static boolean fits(Positions set, FenceLog log, long era) {
    long last = lastFence(set);
    Positions tag = set.intersect(TAG);
    if (tag.isEmpty()) {
      return last == 0 || (era == 0 && last <= log.position());
    }
    long through = tag.lowest(1).last() - THROUGH;
    return last <= through && through <= log.position() && tag.equals(tagAt(through, log));
  }

  /** The set without its tag if it {@link #fits}, and otherwise nothing. */
  public static Positions vouched(Positions set, FenceLog log, long era) {
    return fits(set, log, era) ? without(set) : Positions.NONE;
  }

  private static Positions tagAt(long position, FenceLog log) {
    if (position == 0) {
      return Positions.NONE;
    }
    long hash = log.headAt(position).getHash().asReadOnlyByteBuffer().getLong();
    return Positions.of(THROUGH + position, HASH + (hash & (SPAN - 1)));
  }
}
