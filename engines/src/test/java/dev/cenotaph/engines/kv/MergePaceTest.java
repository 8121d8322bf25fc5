package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MergePaceTest {
  private static final long FILE_BYTES = 60 << 20;

  private long nanos;
  private final MergePace pace = new MergePace(() -> nanos);

  @Test
  void waitHalvesWithEveryFiveRuns() {
    assertThat(waitMs(10)).isBetween(10_000, 10_001);
    assertThat(waitMs(15)).isBetween(5000, 5001);
    assertThat(waitMs(60)).isBetween(9, 11);
  }

  @Test
  void idleTimeBuysNoBurst() {
    nanos += TimeUnit.HOURS.toNanos(1);
    assertThat(pace.isAhead(10)).isFalse();

    assertThat(waitMs(10)).isBetween(10_000, 10_001);
  }

  private int waitMs(int runs) {
    pace.wrote(FILE_BYTES);
    int ms = 0;
    for (; pace.isAhead(runs); ms++) {
      nanos += TimeUnit.MILLISECONDS.toNanos(1);
    }
    return ms;
  }
}
