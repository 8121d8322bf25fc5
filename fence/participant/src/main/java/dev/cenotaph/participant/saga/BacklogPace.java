package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Shares a rate of fences among the backlogs of many sagas, which take turns. It limits a rate and
 * not the passes at once, so a slow store uses up nobody else's turn. Gate loop only.
 */
public final class BacklogPace {
  /** Small, since hundreds of sagas may have a backlog at once. */
  static final int BATCH = 2048;

  private static final int FENCES_PER_S = 100_000;
  private static final long NANOS_PER_FENCE = TimeUnit.SECONDS.toNanos(1) / FENCES_PER_S;

  private final Loop loop;
  private long freeAt;

  public BacklogPace(Loop loop) {
    this.loop = loop;
    freeAt = loop.nanos();
  }

  /** Runs {@code turn} once the turns that were asked for earlier have had their time. */
  void awaitTurn(long fences, Runnable turn) {
    long wait = Math.max(0, freeAt - loop.nanos());
    freeAt = loop.nanos() + wait + fences * NANOS_PER_FENCE;
    loop.schedule(Duration.ofNanos(wait), turn);
  }
}
