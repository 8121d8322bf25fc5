package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Patience;
import java.time.Duration;

/**
 * Says when a round has taken much longer than usual, so that the next should go to every member.
 * Rounds overlap on a slow network, so it is not enough that one has yet to pass. It times one
 * round at a time. Gate loop only.
 */
final class HedgeTimer {
  private final Patience patience = new Patience(Duration.ofMillis(10));

  /** The round being timed, or 0. */
  private long timed;

  private long timedAt;

  void sent(long round, long nowNanos) {
    if (timed == 0) {
      timed = round;
      timedAt = nowNanos;
    }
  }

  void passed(long round, long nowNanos) {
    if (timed != 0 && round >= timed) {
      patience.answeredAfter(nowNanos - timedAt);
      timed = 0;
    }
  }

  boolean isLate(long nowNanos) {
    return timed != 0 && nowNanos - timedAt >= patienceNanos();
  }

  long patienceNanos() {
    return patience.nanos();
  }
}
