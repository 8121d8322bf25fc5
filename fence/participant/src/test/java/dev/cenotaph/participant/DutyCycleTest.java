package dev.cenotaph.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class DutyCycleTest {
  private long nanos;

  @Test
  void workIsRestedForOnce() {
    // Time passes only when a rest asks for the share.
    Throttle cycle = new DutyCycle(() -> nanos, this::halfAndTenMsLater, () -> 1).after(() -> {});

    nanos += MILLISECONDS.toNanos(40);
    cycle.rest();
    long rested = nanos;
    cycle.rest();

    assertThat(rested).isEqualTo(MILLISECONDS.toNanos(80));
    assertThat(nanos).isEqualTo(rested);
  }

  @Test
  void bytesThatTookNoTimeAreRestedForToo() {
    Throttle cycle =
        new DutyCycle(() -> nanos, this::halfAndTenMsLater, () -> 1).chargingForEachByte(20);

    cycle.wrote(2_000_000);
    cycle.rest();

    assertThat(nanos).isEqualTo(MILLISECONDS.toNanos(40));
  }

  @Test
  void aRestIsStretched() {
    Throttle cycle = new DutyCycle(() -> nanos, this::halfAndTenMsLater, () -> 1.5);

    nanos += MILLISECONDS.toNanos(40);
    cycle.rest();

    assertThat(nanos).isEqualTo(MILLISECONDS.toNanos(100));
  }

  @Test
  void aStepThatWasHeldUpForLongIsNotRestedForInFull() {
    // Each look at the share follows a real nap, so the first skips nearly all of the rest.
    long nearlyOver = MILLISECONDS.toNanos(69_990);
    Throttle cycle =
        new DutyCycle(() -> nanos, () -> halfAfter(nanos < nearlyOver ? 9990 : 10), () -> 1);

    nanos += MILLISECONDS.toNanos(60_000);
    cycle.rest();

    assertThat(nanos).isEqualTo(MILLISECONDS.toNanos(70_000));
  }

  @Test
  void shareRisesFromGentleToAllAndStaysBetweenThem() {
    assertThat(DutyCycle.shareAt(-3)).isEqualTo(DutyCycle.GENTLE);
    assertThat(DutyCycle.shareAt(0.5)).isCloseTo(0.32, within(0.01));
    assertThat(DutyCycle.shareAt(7)).isEqualTo(1);
  }

  private double halfAndTenMsLater() {
    return halfAfter(10);
  }

  private double halfAfter(long ms) {
    nanos += MILLISECONDS.toNanos(ms);
    return 0.5;
  }
}
