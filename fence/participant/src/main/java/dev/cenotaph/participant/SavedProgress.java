package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.saga.ProgressMark;

/** What an engine may read from the progress that it is given to save. */
public final class SavedProgress {
  private SavedProgress() {}

  /** The time of the latest repair since which all of it has been verified, or 0. */
  public static long repairedAtMs(Positions progress) {
    return ProgressMark.REPAIR.in(progress);
  }

  /** Such progress, as a node would give it. An engine's tests use this to play the node. */
  public static Positions afterRepair(Positions verified, long repairedAtMs) {
    return ProgressMark.REPAIR.with(verified, repairedAtMs);
  }
}
