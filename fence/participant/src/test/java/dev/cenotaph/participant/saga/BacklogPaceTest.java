package dev.cenotaph.participant.saga;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogPaceTest {
  private final ManualLoop loop = new ManualLoop();
  private final BacklogPace pace = new BacklogPace(loop);
  private final List<Runnable> begun = new ArrayList<>();

  @Test
  void slowPassesDoNotPileUpAndHoldNobodyUpForLong() {
    for (int i = 0; i < 20; i++) {
      pace.awaitTurn(1000, begun::add);
    }
    loop.pass(Duration.ofMillis(300));
    assertThat(begun).hasSize(4);

    begun.get(0).run();
    loop.pass(Duration.ofMillis(50));
    assertThat(begun).hasSize(5);

    loop.pass(Duration.ofMillis(200));
    assertThat(begun).as("the three that never ended have stopped counting").hasSize(8);
  }
}
