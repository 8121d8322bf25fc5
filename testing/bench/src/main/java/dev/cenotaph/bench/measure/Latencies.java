package dev.cenotaph.bench.measure;

import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A distribution of durations that many threads add to without contention. */
public final class Latencies {
  private static final int DIGITS = 3;
  private static final int STRIPES = 32;

  private final Histogram[] stripes = new Histogram[STRIPES];

  public Latencies() {
    Arrays.setAll(stripes, stripe -> new Histogram(DIGITS));
  }

  public void add(long us) {
    addSample(us, 0);
  }

  /** Adds a sample, and those that should have been taken every {@code gapUs} while it lasted. */
  public void addSample(long us, long gapUs) {
    Histogram stripe = stripes[(int) Thread.currentThread().getId() & (STRIPES - 1)];
    synchronized (stripe) {
      stripe.recordValueWithExpectedInterval(Math.max(0, us), gapUs);
    }
  }

  public void addAll(Latencies other) {
    Histogram more = other.merged();
    synchronized (stripes[0]) {
      stripes[0].add(more);
    }
  }

  /** Null if nothing was measured. */
  public @Nullable Double percentileMs(double percentile) {
    Histogram all = merged();
    return all.getTotalCount() == 0 ? null : all.getValueAtPercentile(percentile) / 1000.0;
  }

  private Histogram merged() {
    Histogram all = new Histogram(DIGITS);
    for (Histogram stripe : stripes) {
      synchronized (stripe) {
        all.add(stripe);
      }
    }
    return all;
  }
}
