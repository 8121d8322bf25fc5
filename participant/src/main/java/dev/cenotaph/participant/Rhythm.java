package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * When a request should have its barrier. Many clients send their writes together, on a beat, and
 * one round then serves them all unless it leaves with the first of them or a read has just taken
 * its turn. With no such bursts, nothing waits. Gate loop only.
 */
final class Rhythm {
  private static final int BATCHES_IN_A_BURST = 8;
  private static final long MEMORY_NANOS = Duration.ofMillis(40).toNanos();

  /** Time for the rest of a burst to arrive. */
  private static final long GATHER_NANOS = 400_000;

  /** Longer than the clients' quicker beat. */
  private static final long READS_WAIT_NANOS = Duration.ofMillis(5).toNanos();

  private final Loop loop;
  private long roundAt;
  private long burstsUntil;

  Rhythm(Loop loop) {
    this.loop = loop;
    burstsUntil = loop.nanos();
  }

  void roundStarting(int writeBatches) {
    roundAt = loop.nanos();
    if (writeBatches >= BATCHES_IN_A_BURST) {
      burstsUntil = roundAt + MEMORY_NANOS;
    }
  }

  /** For a write or a read that has just arrived. */
  long dueAt(boolean write) {
    long now = loop.nanos();
    if (now - burstsUntil >= 0) {
      return now;
    }
    return write ? now + GATHER_NANOS : roundAt + READS_WAIT_NANOS;
  }
}
