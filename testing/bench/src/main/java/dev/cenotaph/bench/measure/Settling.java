package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Finds when the writes' p99 came back within its limit. That needs no histogram, only how many of
 * the writes due in each tenth of a second were slow. Times count from the end of warm-up.
 */
public final class Settling {
  private static final long LIMIT_US = 25_000;
  private static final int SECONDS_IN_A_ROW = 5;
  private static final int STEPS_PER_S = 10;
  private static final long STEP_US = US_PER_S / STEPS_PER_S;

  private final LongAdder[] quick;
  private final LongAdder[] slow;

  /** With a duration of 0 it counts nothing. */
  public Settling(double durationS) {
    quick = counters(durationS);
    slow = counters(durationS);
  }

  /** A write that failed counts as slow. */
  public void add(long dueUs, long waitUs, boolean accepted) {
    long step = dueUs / STEP_US;
    if (step < quick.length) {
      (accepted && waitUs <= LIMIT_US ? quick : slow)[(int) step].increment();
    }
  }

  /**
   * The whole seconds, in microseconds, from a time until the first of five good seconds in a row.
   * NEVER if they did not come, and empty if the run ended too soon to hold five.
   */
  public OptionalLong settledUs(long fromUs) {
    long first = (fromUs + STEP_US - 1) / STEP_US;
    long seconds = (quick.length - first) / STEPS_PER_S;
    for (int second = 0, inARow = 0; second < seconds; second++) {
      int step = (int) first + second * STEPS_PER_S;
      long quickOnes = inSecond(quick, step);
      long slowOnes = inSecond(slow, step);
      inARow = quickOnes > 0 && slowOnes * 100 <= quickOnes + slowOnes ? inARow + 1 : 0;
      if (inARow == SECONDS_IN_A_ROW) {
        return OptionalLong.of((second + 1 - SECONDS_IN_A_ROW) * US_PER_S);
      }
    }
    return seconds < SECONDS_IN_A_ROW ? OptionalLong.empty() : OptionalLong.of(NEVER);
  }

  private static long inSecond(LongAdder[] counters, int firstStep) {
    return Arrays.stream(counters, firstStep, firstStep + STEPS_PER_S)
        .mapToLong(LongAdder::sum)
        .sum();
  }

  private static LongAdder[] counters(double durationS) {
    return Stream.generate(LongAdder::new)
        .limit((long) (durationS * STEPS_PER_S))
        .toArray(LongAdder[]::new);
  }
}
