package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * Spaces out the steps of all the patrols on one host, so that their cost does not grow with the
 * number of stores. Only for the sagas' loop.
 */
public final class PatrolBudget {
  /** A service's step counts up to 512 subjects. */
  private static final int STEPS_PER_S = 50;

  private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos() / STEPS_PER_S;

  private final Loop loop;
  private long freeAt;

  public PatrolBudget(Loop loop) {
    this.loop = loop;
    freeAt = loop.nanos();
  }

  /** Takes the next free moment, and says how far off it is. */
  Duration reserve() {
    long now = loop.nanos();
    long waitNanos = Math.max(0, freeAt - now);
    freeAt = now + waitNanos + GAP_NANOS;
    return Duration.ofNanos(waitNanos);
  }
}
