package dev.cenotaph.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class DutyCycleTest {
  private long nanos;

  @Test
  void bytesWrittenAreRestedForOnceThoughTheyTookNoTime() {
    // Time passes only when a rest asks for the share.
    Throttle cycle = new DutyCycle(() -> nanos, this::halfAndTenMsLater, () -> 1).after(() -> {});

    cycle.wrote(2_000_000);
    cycle.rest();
    long rested = nanos;
    cycle.rest();

    assertThat(rested).isEqualTo(MILLISECONDS.toNanos(40));
    assertThat(nanos).isEqualTo(rested);
  }

  @Test
  void aRestIsStretched() {
    Throttle cycle = new DutyCycle(() -> nanos, this::halfAndTenMsLater, () -> 1.5);

    cycle.wrote(2_000_000);
    cycle.rest();

    assertThat(nanos).isEqualTo(MILLISECONDS.toNanos(60));
  }

  @Test
  void aLargeStepIsSlowedUntilTheRestsEnd() {
    assertThat(new DutyCycle(() -> 0, () -> 0.5).after(() -> {}).bytesPerSecond())
        .isEqualTo(100_000_000);
    assertThat(new DutyCycle(() -> 0, () -> 1).bytesPerSecond()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void shareRisesFromGentleToAllAndStaysBetweenThem() {
    assertThat(DutyCycle.shareAt(-3)).isEqualTo(DutyCycle.GENTLE);
    assertThat(DutyCycle.shareAt(0.5)).isCloseTo(0.32, within(0.01));
    assertThat(DutyCycle.shareAt(7)).isEqualTo(1);
  }

  private double halfAndTenMsLater() {
    nanos += MILLISECONDS.toNanos(10);
    return 0.5;
  }
}
