package dev.cenotaph.authority.replication;

import com.google.common.primitives.Ints;

/**
 * Tells from a leader's ticks of 25 ms whether its own disk holds the commits up. Ratis commits
 * nothing that the leader has yet to sync, even if a majority has it. One slow commit is enough to
 * tell, so a quiet group needs no probe. Not thread-safe.
 */
final class LeaderPace {
  /** A slow tick weighs this many others, so the leader may be behind for a fifth of the time. */
  private static final int SLOW_TICK_WEIGHT = 4;

  private static final int SLOW = 12 * SLOW_TICK_WEIGHT;

  /** The others must have been quick for this long, or the next leader would be no better. */
  private static final int QUICK_TICKS = 40;

  private long endAtLastTick;
  private long endBeforeThat;
  private int slowness;
  private int quickTicks;

  /**
   * Returns whether the member should hand over.
   *
   * @param end the index of the log's last entry
   * @param synced how far the leader has synced
   * @param syncedByOthers how far a majority has without it
   */
  boolean tick(long end, long synced, long syncedByOthers) {
    long due = endBeforeThat;
    endBeforeThat = endAtLastTick;
    endAtLastTick = end;
    quickTicks = syncedByOthers >= due ? Math.min(QUICK_TICKS, quickTicks + 1) : 0;
    slowness = Ints.constrainToRange(slowness + (synced < due ? SLOW_TICK_WEIGHT : -1), 0, SLOW);
    return slowness == SLOW && quickTicks == QUICK_TICKS;
  }

  /** For each tick at which the member does not lead, or has begun to hand over. */
  void forget() {
    endAtLastTick = 0;
    endBeforeThat = 0;
    slowness = 0;
    quickTicks = 0;
  }
}
