package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/** One figure for each measured second, which shows how a fault or a burst ran its course. */
public final class BySecond {
  private final List<LongAccumulator> seconds;

  BySecond(double durationS, LongBinaryOperator combine) {
    seconds =
        Stream.generate(() -> new LongAccumulator(combine, 0)).limit((long) durationS).toList();
  }

  /** The time counts from the end of warm-up. A value outside the measured time is left out. */
  public void add(long elapsedUs, long value) {
    if (elapsedUs >= 0 && elapsedUs / US_PER_S < seconds.size()) {
      seconds.get((int) (elapsedUs / US_PER_S)).accumulate(value);
    }
  }

  public List<Long> values() {
    return seconds.stream().map(LongAccumulator::get).toList();
  }
}
