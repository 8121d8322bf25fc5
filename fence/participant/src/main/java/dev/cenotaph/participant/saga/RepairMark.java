package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Positions;

/**
 * Records in a node's progress the latest repair of its store for which the node has withdrawn all
 * its confirmations. Every store saves its progress with its rows, so a restored backup from
 * between the repair and the withdrawal is recognised by its older mark. The mark is stored as a
 * position that no fence log can reach.
 */
final class RepairMark {
  private static final long BASE = 1L << 62;

  private RepairMark() {}

  /** The time of the repair, or 0 if there is no mark. */
  static long in(Positions progress) {
    return Math.max(0, progress.last() - BASE);
  }

  static Positions without(Positions progress) {
    return progress.intersect(Positions.range(1, BASE));
  }

  static Positions with(Positions progress, long repairedAtMs) {
    return repairedAtMs == 0 ? progress : without(progress).plus(Positions.of(BASE + repairedAtMs));
  }
}
