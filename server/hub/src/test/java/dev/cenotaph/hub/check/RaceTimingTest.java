package dev.cenotaph.hub.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaceTimingTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 60, 400})
  void manyRacesAreCloseHoweverFarAwayTheServiceIs(int roundTripMs) {
    Duration roundTrip = Duration.ofMillis(roundTripMs);
    RaceTiming timing = new RaceTiming(new Random(1));
    int close = 0;
    for (int race = 0; race < 300; race++) {
      // The sweep reads the mark first, so it sets out one round trip late.
      long leadNanos = roundTrip.toNanos() - timing.nextDelayNanos();
      close += Math.abs(leadNanos) < 1_000_000 ? 1 : 0;
      timing.ended(leadNanos > 0, roundTrip.multipliedBy(2));
    }
    assertThat(close).isGreaterThan(40);
  }

  @Test
  void aSlowFirstSweepDoesNotKeepTheWritersLate() {
    RaceTiming timing = new RaceTiming(new Random(1));
    timing.ended(/* aWriterWon= */ true, Duration.ofSeconds(5));
    timing.ended(/* aWriterWon= */ false, Duration.ofMillis(20));

    assertThat(Duration.ofNanos(timing.nextDelayNanos())).isLessThan(Duration.ofMillis(20));
  }
}
