package dev.cenotaph.store.copies;

import java.time.Duration;
import java.util.function.LongPredicate;

/** Tells from a primary's ticks whether its disk is slow, and how quick a follower's must be. */
final class DiskPace {
  /** Of the last 40 ticks. That takes syncs of over 120 ms, or one that hangs for 1.2 s. */
  private static final int SLOW_TICKS = 24;

  private static final long LAST_TICKS = (1L << 40) - 1;

  /** A follower's syncs must be this many times as quick, or the copies may share a slow disk. */
  private static final int QUICKER = 8;

  /** And so for this many ticks in a row, since one long wait may be chance. */
  private static final int OUTPACED_TICKS = 60;

  /** Syncs this quick are always enough, being half of what counts as slow. */
  private static final long QUICK_NANOS = Duration.ofMillis(60).toNanos();

  private long slowTicks;
  private int waitingTicks;
  private int outpacedTicks;

  /**
   * Counts a tick, and gives the time within which a follower must sync to take over. That is 0
   * while this disk is not slow.
   *
   * @param slow whether the log has had work since the last tick, and synced none
   * @param anyQuicker whether some follower's syncs take less than so many nanoseconds
   */
  long tick(boolean slow, LongPredicate anyQuicker) {
    slowTicks = (slowTicks << 1 | (slow ? 1 : 0)) & LAST_TICKS;
    waitingTicks = slow ? waitingTicks + 1 : 0;
    if (Long.bitCount(slowTicks) < SLOW_TICKS) {
      outpacedTicks = 0;
      return 0;
    }
    long quickerNanos = Math.max(QUICK_NANOS, ownSyncNanos() / QUICKER);
    outpacedTicks = anyQuicker.test(quickerNanos) ? outpacedTicks + 1 : 0;
    return outpacedTicks >= OUTPACED_TICKS ? quickerNanos : QUICK_NANOS;
  }

  /** The mean of the recent waits for this copy's disk, or the present one if that is longer. */
  private long ownSyncNanos() {
    int waits = Long.bitCount(slowTicks & ~(slowTicks << 1));
    return CopyRole.TICK.toNanos() * Math.max(waitingTicks, Long.bitCount(slowTicks) / waits);
  }
}
