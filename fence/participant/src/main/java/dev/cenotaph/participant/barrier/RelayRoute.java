package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * Chooses between a node's {@link Relay} and the authority for each round. It uses the relay only
 * while that answers promptly, and otherwise tries it now and then. Either way is safe, so the
 * clock decides only what a round costs. Gate loop only.
 */
final class RelayRoute {
  /**
   * How long a relay may take before the authority is asked. It is the delay that a dead relay
   * causes.
   */
  static final long PATIENCE_NANOS = Duration.ofMillis(25).toNanos();

  private static final long PROBE_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private final Loop loop;
  private boolean prompt;

  /** An unanswered round whose answer is being timed, or 0. */
  private long timed;

  private long timedAt;
  private long last;
  private long lastAt;

  RelayRoute(Loop loop) {
    this.loop = loop;
    lastAt = loop.nanos() - PROBE_GAP_NANOS;
  }

  /** Whether the relay alone may carry the next round. */
  boolean prompt() {
    prompt &= timed == 0 || loop.nanos() - timedAt < PATIENCE_NANOS;
    return prompt;
  }

  /** Whether a round that goes to the authority should go to the relay too. */
  boolean wantsProbe() {
    return !prompt() && loop.nanos() - lastAt >= PROBE_GAP_NANOS;
  }

  void asking(long round) {
    last = round;
    lastAt = loop.nanos();
    if (timed == 0 || !prompt) {
      timed = round;
      timedAt = lastAt;
    }
  }

  void answered(long round) {
    if (timed != 0 && round >= timed) {
      prompt = loop.nanos() - timedAt < PATIENCE_NANOS;
      timed = last > round ? last : 0;
      timedAt = lastAt;
    }
  }
}
