package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * Says when a command of nothing but receipts may leave. Each command wakes a dozen threads and
 * syncs every member's disk, whatever it holds, and each erasure brings a receipt from every copy.
 * So a few leave at once, and a steady flow of them only on a beat. The beat follows the time of
 * day, so that the leader gets all the members' commands together. For the proposer's loop.
 */
final class ReceiptPace {
  private static final long BEAT_MS = 30;

  /** Enough for an erasure that comes alone. */
  private static final int MOST_AT_ONCE = 16;

  private static final long EARNS_ONE_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;
  private final Runnable onBeat;
  private long spentUntilNanos;
  private boolean waits;
  private boolean beats;

  /** {@code onBeat} is run after a refusal, to ask again. */
  ReceiptPace(Loop loop, Runnable onBeat) {
    this.loop = loop;
    this.onBeat = onBeat;
    spentUntilNanos = loop.nanos();
  }

  /** Whether one may leave now, in which case it counts as sent. */
  boolean allows() {
    long owedNanos = Math.max(0, spentUntilNanos - loop.nanos());
    boolean earned = owedNanos <= (MOST_AT_ONCE - 1) * EARNS_ONE_NANOS;
    if (earned) {
      spentUntilNanos = loop.nanos() + owedNanos + EARNS_ONE_NANOS;
    } else if (!beats && !waits) {
      waits = true;
      loop.schedule(
          Duration.ofMillis(BEAT_MS - Math.floorMod(loop.epochMillis(), BEAT_MS)), this::beat);
    }
    boolean allowed = earned || beats;
    beats = false;
    return allowed;
  }

  private void beat() {
    waits = false;
    beats = true;
    onBeat.run();
  }
}
