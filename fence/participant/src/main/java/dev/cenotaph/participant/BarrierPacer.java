package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * When a {@link Barrier}'s rounds leave. It has two rules. Gate loop only.
 *
 * <p>Rounds are spaced while they are <em>shared</em> by several callers of any kind. A client
 * sends its next batch when its last is answered, so that paces the clients' messages too.
 *
 * <p>A request waits for company only while writes come in <em>bursts</em>. Many clients send
 * together, on a beat, and one round then serves them all unless it leaves with the first of them
 * or a read has just taken its turn.
 */
final class BarrierPacer {
  private static final long SHARING_MEMORY_NANOS = Duration.ofMillis(250).toNanos();

  /** A lone caller gains nothing by waiting, so its rounds may come this many times as often. */
  private static final int HASTE_WHEN_ALONE = 16;

  private static final int BATCHES_IN_A_BURST = 8;
  private static final long BURST_MEMORY_NANOS = Duration.ofMillis(40).toNanos();

  /** Time for the rest of a burst to arrive. */
  private static final long GATHER_NANOS = 400_000;

  /** Longer than the clients' quicker beat. */
  private static final long READS_WAIT_NANOS = Duration.ofMillis(5).toNanos();

  private final Loop loop;
  private final long intervalNanos;
  private long sharedUntil;
  private long allowedAt;
  private long burstsUntil;
  private long roundAt;

  BarrierPacer(Loop loop, Duration interval) {
    this.loop = loop;
    intervalNanos = interval.toNanos();
    allowedAt = loop.nanos();
    sharedUntil = allowedAt;
    burstsUntil = allowedAt;
  }

  /** A round that serves this many callers is about to be sent. */
  void sending(int callers) {
    long now = loop.nanos();
    if (callers > 1) {
      sharedUntil = now + SHARING_MEMORY_NANOS;
    }
    long gapNanos = now - sharedUntil < 0 ? intervalNanos : intervalNanos / HASTE_WHEN_ALONE;
    // After a lull the next round may follow sooner, for the stragglers of a burst.
    allowedAt = now + gapNanos - Math.min(now - allowedAt, gapNanos / 2);
  }

  /** When a round that is wanted at this time may be sent. */
  long allowedFrom(long wantedAt) {
    return allowedAt + Math.max(0, wantedAt - allowedAt);
  }

  /** The gate has taken this many batches of writes for a round, or for its lease. */
  void roundStarting(int writeBatches) {
    roundAt = loop.nanos();
    if (writeBatches >= BATCHES_IN_A_BURST) {
      burstsUntil = roundAt + BURST_MEMORY_NANOS;
    }
  }

  /** When a write or a read that has just arrived wants its round. */
  long wantedAt(boolean write) {
    long now = loop.nanos();
    if (now - burstsUntil >= 0) {
      return now;
    }
    return write ? now + GATHER_NANOS : roundAt + READS_WAIT_NANOS;
  }
}
