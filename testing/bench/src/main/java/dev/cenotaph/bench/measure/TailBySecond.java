package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;

/** The p99 of the writes that were due in each measured second, to set beside the disk's syncs. */
public final class TailBySecond {
  private static final long LONGEST_MS = 600_000;

  /** More would add nothing but contention between the generator's threads. */
  private static final int SAMPLES_PER_S = 20_000;

  private final List<AtomicHistogram> seconds;
  private final int oneIn;

  TailBySecond(double durationS, double writesPerS) {
    seconds =
        Stream.generate(() -> new AtomicHistogram(LONGEST_MS, 2)).limit((long) durationS).toList();
    oneIn = (int) Math.max(1, writesPerS / SAMPLES_PER_S);
  }

  /** The time counts from the end of warm-up. A write outside the measured time is left out. */
  public void add(long elapsedUs, long waitUs) {
    if (ThreadLocalRandom.current().nextInt(oneIn) == 0
        && elapsedUs >= 0
        && elapsedUs / US_PER_S < seconds.size()) {
      seconds
          .get((int) (elapsedUs / US_PER_S))
          .recordValue(Math.min(LONGEST_MS, Math.max(0, waitUs / 1000)));
    }
  }

  public List<Long> p99Ms() {
    return seconds.stream().map(second -> second.getValueAtPercentile(99)).toList();
  }
}
