package dev.cenotaph.participant.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PassPaceTest {
  private final ManualLoop loop = new ManualLoop();
  private final PassPace pace = new PassPace(loop);
  private final List<Runnable> begun = new ArrayList<>();

  @Test
  void slowPassesDoNotPileUpAndHoldNobodyUpForLong() {
    ask(20);
    passWhileBusy(150);
    assertThat(begun).hasSize(2);

    begun.get(0).run();
    passWhileBusy(10);
    assertThat(begun).hasSize(3);

    passWhileBusy(100);
    assertThat(begun).as("the one that never ended has stopped counting").hasSize(4);
  }

  @Test
  void anIdleMachineRunsManySlowPassesAtOnceAndFewAgainOnceItIsBusy() {
    ask(1000);
    loop.pass(Duration.ofMillis(160));
    assertThat(begun).hasSizeGreaterThan(35);

    passWhileBusy(1000);
    begun.clear();
    passWhileBusy(200);
    assertThat(begun).hasSizeBetween(1, 2);
  }

  @Test
  void newErasuresDoNotWaitBehindBacklogs() {
    ask(20);
    List<Runnable> urgent = new ArrayList<>();
    pace.newest.await(1, urgent::add);
    loop.pass(Duration.ZERO);

    assertThat(urgent).hasSize(1);
  }

  private void ask(int passes) {
    IntStream.range(0, passes).forEach(i -> pace.backlogs.await(PassPace.BATCH, begun::add));
  }

  /** Every timer runs late. */
  private void passWhileBusy(int ms) {
    for (int spent = 0; spent < ms; spent += 10) {
      loop.spend(Duration.ofMillis(10));
      loop.pass(Duration.ZERO);
    }
  }
}
