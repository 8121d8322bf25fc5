package dev.cenotaph.participant.barrier;

/**
 * Says when a round has taken much longer than usual, so that the next should go to every member.
 * Rounds overlap on a slow network, so it is not enough that one has yet to pass. It times one
 * round at a time. Gate loop only.
 */
final class HedgeTimer {
  private static final int TIMES_THE_USUAL = 3;
  private static final int SMOOTHING = 16;

  private final long longestNanos;
  private long usualNanos;

  /** The round being timed, or 0. */
  private long timed;

  private long timedAt;

  /** A round that has been out for {@code longestNanos} is late, whatever is usual. */
  HedgeTimer(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  void sent(long round, long nowNanos) {
    if (timed == 0) {
      timed = round;
      timedAt = nowNanos;
    }
  }

  void passed(long round, long nowNanos) {
    if (timed != 0 && round >= timed) {
      usualNanos += (Math.min(nowNanos - timedAt, longestNanos) - usualNanos) / SMOOTHING;
      timed = 0;
    }
  }

  boolean isLate(long nowNanos) {
    return timed != 0 && nowNanos - timedAt >= Math.min(TIMES_THE_USUAL * usualNanos, longestNanos);
  }
}
