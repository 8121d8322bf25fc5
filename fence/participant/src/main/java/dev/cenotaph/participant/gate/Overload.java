package dev.cenotaph.participant.gate;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells when writes come faster than the store settles them, and then limits what is admitted to
 * what the store settles in {@link #TARGET_SAMPLES} samples. So reads and sweeps, which wait for
 * admitted writes, stay quick. Gate loop only, except for {@link #settled}.
 *
 * <p>A long wait alone is no overload. After a stall the store catches up, and nobody need be held
 * back. So the backlog must be worth a second of work, and must have grown throughout a second in
 * which the store kept working. journal/rounds.md compares the alternatives.
 */
final class Overload {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();
  private static final int SAMPLES = 10;
  private static final int MOST_IDLE_SAMPLES = 2;
  private static final int TARGET_SAMPLES = 2;

  private final long leastLimitBytes;
  private final long nearlyFullBytes;
  private final AtomicLong settledBytes = new AtomicLong();

  // The newest sample is the first.
  private final long[] settledBy = new long[SAMPLES + 1];
  private final long[] heldAt = new long[SAMPLES + 1];

  private long sampledAt;
  private long admittedBytes;
  private long limitBytes = Long.MAX_VALUE;
  private int calmSamples;

  Overload(long memoryBytes, long nowNanos) {
    leastLimitBytes = memoryBytes / 48;
    nearlyFullBytes = memoryBytes * 2 / 3;
    sampledAt = nowNanos;
  }

  void admitted(long bytes) {
    admittedBytes += bytes;
  }

  /** Says that admitted writes have reached the engine, or never will. */
  void settled(long bytes) {
    settledBytes.addAndGet(bytes);
  }

  /** Whether another batch may be admitted now. */
  boolean hasRoom() {
    if (backlogBytes() <= limitBytes) {
      return true;
    }
    calmSamples = 0;
    return false;
  }

  /** To be called at least as often as samples are due, with all that the gate holds. */
  void sample(long nowNanos, long heldBytes) {
    if (nowNanos - sampledAt < SAMPLE_NANOS) {
      return;
    }
    sampledAt = nowNanos;
    push(settledBy, settledBytes.get());
    push(heldAt, heldBytes);
    if (limitBytes == Long.MAX_VALUE) {
      if (fallsBehind()) {
        limitBytes = backlogBytes();
        calmSamples = 0;
      }
    } else if (++calmSamples > SAMPLES) {
      limitBytes = Long.MAX_VALUE;
    } else {
      // Half of the store's work goes to new writes while the backlog comes down.
      long target = Math.max(leastLimitBytes, settledIn(TARGET_SAMPLES));
      limitBytes = Math.max(target, limitBytes - settledIn(1) / 2);
    }
  }

  private boolean fallsBehind() {
    int idleSamples = 0;
    for (int i = 0; i < SAMPLES; i++) {
      idleSamples += settledBy[i] == settledBy[i + 1] ? 1 : 0;
    }
    long muchBytes = Math.min(Math.max(settledIn(SAMPLES), 4 * leastLimitBytes), nearlyFullBytes);
    return idleSamples <= MOST_IDLE_SAMPLES
        && backlogBytes() > muchBytes
        && grew(SAMPLES, SAMPLES / 2)
        && grew(SAMPLES / 2, 0);
  }

  /** A gate that stays full cannot show its growth. */
  private boolean grew(int from, int to) {
    return heldAt[to] > Math.min(heldAt[from], nearlyFullBytes);
  }

  private long backlogBytes() {
    return admittedBytes - settledBytes.get();
  }

  private long settledIn(int samples) {
    return settledBy[0] - settledBy[samples];
  }

  private static void push(long[] samples, long newest) {
    System.arraycopy(samples, 0, samples, 1, SAMPLES);
    samples[0] = newest;
  }
}
