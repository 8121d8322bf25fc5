package dev.cenotaph.core;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.Queue;

/**
 * Works out how many bytes a second a disk can spare, from the times of one node's syncs. The rate
 * is cut after each window in which they were slow, and rises after the others. Nodes that share a
 * disk all see it slow down, so they give way together without knowing of each other. The trials
 * are in journal/disk-budget.md. Not thread-safe.
 */
final class SpareRate {
  static final Duration WINDOW = Duration.ofMillis(100);
  static final double LEAST_BYTES_PER_S = 1 << 20;

  /** Work that owes nothing goes no faster, since seeking a disk's limit slows some syncs. */
  static final double CALM_BYTES_PER_S = 32 << 20;

  static final double FULL_BYTES_PER_S = 1 << 30;

  private static final double CUT = 0.25;

  /** Up to the calm rate it doubles in this time. From there it gains that rate each second. */
  private static final double DOUBLING_S = 0.3;

  /** Syncs are slow if their mean is over twice the usual one by this much. */
  private static final double SLACK_NANOS = 2e6;

  /** What a sync may take for its own bytes, which says nothing about the disk's queue. */
  private static final int NANOS_PER_BYTE = 5;

  /** The usual time is that of the quickest third of these. So a lasting slowness becomes usual. */
  private static final int REMEMBERED_SECONDS = 90;

  /** Some disks are slow every few windows for ever, however little is written to them. */
  private static final double PATIENCE_S = 30;

  /** The lowest rate once it has been cut for that long. Forty nodes may all take it at once. */
  private static final double LASTING_BYTES_PER_S = 4 << 20;

  private final Queue<Double> meanNanosBySecond = EvictingQueue.create(REMEMBERED_SECONDS);
  private final Mean window = new Mean();
  private final Mean second = new Mean();
  private double secondLengthS;
  private double usualNanos;
  private double bytesPerS = CALM_BYTES_PER_S;
  private double debt;

  /** How much longer it has lately been cut than not. */
  private double cutForS;

  void synced(long bytes, long nanos) {
    long queuedNanos = Math.max(0, nanos - bytes * NANOS_PER_BYTE);
    window.add(queuedNanos);
    second.add(queuedNanos);
  }

  /**
   * Judges the syncs since the last call.
   *
   * @param usedBytes what background work took meanwhile. A rate that is not used is not raised.
   */
  void endWindow(double lengthS, long usedBytes) {
    cutForS = Doubles.constrainToRange(cutForS + (isCut() ? lengthS : -lengthS), 0, 2 * PATIENCE_S);
    if (window.take() > 2 * usualNanos + SLACK_NANOS) {
      double lowest = cutForS < PATIENCE_S ? LEAST_BYTES_PER_S : LASTING_BYTES_PER_S;
      bytesPerS = Math.max(lowest, bytesPerS * CUT);
    } else if (isCut()) {
      // From the higher floor, many nodes that doubled together would overshoot at once.
      double doublingS = cutForS < PATIENCE_S ? DOUBLING_S : 3 * DOUBLING_S;
      bytesPerS = Math.min(CALM_BYTES_PER_S, bytesPerS * Math.pow(2, lengthS / doublingS));
    } else if (2 * usedBytes >= bytesPerS * lengthS) {
      bytesPerS += CALM_BYTES_PER_S * lengthS;
    } else {
      bytesPerS = Math.max(CALM_BYTES_PER_S, bytesPerS * Math.pow(0.5, lengthS));
    }
    bytesPerS = Math.min(bytesPerS, between(CALM_BYTES_PER_S, 2 * debt));
    learnUsual(lengthS);
  }

  /** See {@link DiskBudget#owe}. */
  void owe(double share) {
    debt = Doubles.constrainToRange(share, 0, 1);
  }

  double bytesPerSecond() {
    return Math.max(bytesPerS, between(LEAST_BYTES_PER_S, 2 * debt - 1));
  }

  double debt() {
    return debt;
  }

  /** Whether it has yet to recover from slow syncs. */
  private boolean isCut() {
    return bytesPerS < CALM_BYTES_PER_S;
  }

  /** Whether work that can wait should. */
  boolean isPatient() {
    return isCut() && cutForS < PATIENCE_S;
  }

  private void learnUsual(double lengthS) {
    secondLengthS += lengthS;
    if (secondLengthS >= 1 && second.count > 0) {
      secondLengthS = 0;
      meanNanosBySecond.add(second.take());
      double[] sorted = meanNanosBySecond.stream().mapToDouble(mean -> mean).sorted().toArray();
      usualNanos = sorted[sorted.length / 3];
    }
  }

  /** Rises by a constant factor from this rate to the full one, as the share goes from 0 to 1. */
  private static double between(double from, double share) {
    return from * Math.pow(FULL_BYTES_PER_S / from, Doubles.constrainToRange(share, 0, 1));
  }

  private static final class Mean {
    long sum;
    int count;

    void add(long value) {
      sum += value;
      count++;
    }

    /** Gives the mean, or 0 if it has nothing, and begins again. */
    double take() {
      double mean = count == 0 ? 0 : (double) sum / count;
      sum = 0;
      count = 0;
      return mean;
    }
  }
}
