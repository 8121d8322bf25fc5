package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.workload.Workload.WriteBurst;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void writesHaveSettledAfterFiveGoodSecondsInARow() {
    Settling settling = new Settling(20);
    for (long dueUs = 0; dueUs < 20 * US_PER_S; dueUs += 10_000) {
      settling.add(dueUs, 25_000, true);
    }
    settling.add(2_600_000, 25_001, true);
    assertThat(settling.settledUs(500_000)).hasValue(0);
    settling.add(3_400_000, 25_001, true);
    assertThat(settling.settledUs(500_000)).hasValue(3 * US_PER_S);
    assertThat(settling.settledUs(0)).hasValue(0);

    settling.add(16 * US_PER_S, 1, false);
    settling.add(16 * US_PER_S, 1, false);
    assertThat(settling.settledUs(12 * US_PER_S)).hasValue(NEVER);
    assertThat(settling.settledUs(17 * US_PER_S)).isEmpty();
  }

  @Test
  void secondsWithoutWritesAreNotSettled() {
    assertThat(new Settling(10).settledUs(0)).hasValue(NEVER);
  }

  @Test
  void aStallIsTheLongestWaitOfTheWritesDueInItsTime() {
    Meters meters = new Meters(1, Fixtures.workload(""));
    Meters.Stall stall = new Meters.Stall(100);
    meters.stalls.add(stall);
    meters.waited(99, 9000);
    meters.waited(100, 500);
    stall.endAt(200);
    meters.waited(200, 700);
    meters.waited(201, 8000);
    assertThat(stall.longestUs()).isEqualTo(700);
  }

  @Test
  void aBurstsRateEndsWithTheRun() {
    BurstMeter burst = new BurstMeter(new WriteBurst(1, 10, 2), 1.5);
    for (long atUs = 0; atUs < 2 * US_PER_S; atUs += 1000) {
      burst.acknowledged(atUs);
    }
    assertThat(burst.writesPerS()).isEqualTo(1000);
  }
}
