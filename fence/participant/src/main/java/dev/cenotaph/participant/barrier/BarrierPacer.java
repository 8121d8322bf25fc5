package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * Decides when a {@link Barrier}'s rounds may leave, by two rules. Gate loop only.
 *
 * <p>While several callers share each round, rounds are spaced apart. A client sends its next batch
 * when its last is answered, so this also makes the clients' batches fewer and larger.
 *
 * <p>While writes come in bursts, a request waits briefly for the rest of its burst. Clients flush
 * on a common schedule, so one round can serve them all, provided that it does not leave with the
 * first write or get used up by a read just before. Its mark needs a second round, so the spacing
 * is then a little closer, and holds only on average.
 */
public final class BarrierPacer {
  private static final long SHARING_MEMORY_NANOS = Duration.ofMillis(250).toNanos();

  /** A lone caller gains nothing by waiting, so its rounds may come this many times as often. */
  private static final int HASTE_WHEN_ALONE = 16;

  private static final int BATCHES_IN_A_BURST = 8;
  private static final long BURST_MEMORY_NANOS = Duration.ofMillis(40).toNanos();

  /** Time for the rest of a burst to arrive. */
  private static final long GATHER_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * How long a read waits to share the next burst's round. It exceeds the clients' longer flush
   * interval.
   */
  private static final long READS_WAIT_NANOS = Duration.ofMillis(9).toNanos();

  private final Loop loop;
  private final long intervalNanos;
  private long sharedUntil;
  private long allowedAt;
  private long burstsUntil;
  private long roundAt;

  public BarrierPacer(Loop loop, Duration interval) {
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
    boolean bursts = now - burstsUntil < 0;
    long sharedNanos = bursts ? intervalNanos * 3 / 4 : intervalNanos;
    long gapNanos = now - sharedUntil < 0 ? sharedNanos : intervalNanos / HASTE_WHEN_ALONE;
    // After a lull the next rounds may follow sooner, for a burst's mark and its stragglers.
    allowedAt = now + gapNanos - Math.min(now - allowedAt, bursts ? 2 * gapNanos : gapNanos / 2);
  }

  /** When a round that is wanted at this time may be sent. */
  long allowedFrom(long wantedAt) {
    return allowedAt + Math.max(0, wantedAt - allowedAt);
  }

  /** Notes how many batches of writes the gate has just taken together, to detect bursts. */
  public void roundStarting(int writeBatches) {
    roundAt = loop.nanos();
    if (writeBatches >= BATCHES_IN_A_BURST) {
      burstsUntil = roundAt + BURST_MEMORY_NANOS;
    }
  }

  /** The time for which a write or a read that has just arrived should request its round. */
  public long wantedAt(boolean write) {
    long now = loop.nanos();
    if (now - burstsUntil >= 0) {
      return now;
    }
    return write ? now + GATHER_NANOS : roundAt + READS_WAIT_NANOS;
  }
}
