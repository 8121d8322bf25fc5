package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TailBySecondTest {
  @Test
  void givesEachMeasuredSecondItsOwnPercentile() {
    TailBySecond tail = new TailBySecond(2, 100);
    for (int ms = 1; ms <= 100; ms++) {
      tail.add(0, ms * 1000L);
      tail.add(1_999_999, 7000);
      tail.add(-1, 900_000);
      tail.add(2_000_000, 900_000);
    }
    assertThat(tail.p99Ms()).containsExactly(99L, 7L);
  }
}
