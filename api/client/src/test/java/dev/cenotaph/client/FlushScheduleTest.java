package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  private static final Duration LINGER = Duration.ofMillis(8);
  private static final Instant NOW = Instant.parse("2030-01-31T12:00:00.0001Z");

  private final FlushSchedule schedule = new FlushSchedule(LINGER);

  @Test
  void itsMomentsFollowTheTimeOfDayAlone() {
    assertThat(NOW.plus(schedule.times(false).untilNext(NOW)))
        .isEqualTo("2030-01-31T12:00:00.008Z");
    assertThat(NOW.plus(schedule.times(true).untilNext(NOW))).isEqualTo("2030-01-31T12:00:00.004Z");
  }

  @Test
  void doublesWhileACrowdedNodeAnswersQuickly() {
    assertThat(period()).isEqualTo(LINGER);

    answer(500, 2, true);
    assertThat(period()).isEqualTo(LINGER.dividedBy(2));

    answer(500, 5, true);
    assertThat(period()).isEqualTo(LINGER);

    answer(500, 4, true);
    assertThat(period()).isEqualTo(LINGER);

    answer(500, 2, false);
    assertThat(period()).isEqualTo(LINGER);
  }

  @Test
  void onePauseOfTheNodeLeavesItAlone() {
    answer(500, 2, true);
    answer(12, 5000, true);

    assertThat(period()).isEqualTo(LINGER.dividedBy(2));
  }

  private void answer(int batches, long millis, boolean crowded) {
    for (int i = 0; i < batches; i++) {
      schedule.answered(Duration.ofMillis(millis).toNanos(), crowded);
    }
  }

  private Duration period() {
    FlushSchedule.Times times = schedule.times(schedule.isQuick());
    return times.untilNext(NOW.plus(times.untilNext(NOW)));
  }
}
