package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;

/**
 * Records in a node's progress which of its store's repairs it has withdrawn everything for. The
 * progress is the one thing that every store saves with its rows, so a backup from between a repair
 * and that withdrawal shows for what it is. The mark is a position that no fence log can reach.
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
