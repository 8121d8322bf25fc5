package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RhythmTest extends Scenario {
  @Test
  void aReadBetweenBurstsSharesTheNextWritesRound() {
    burst();
    pass(3);
    CompletableFuture<String> read = read();
    pass(0);
    assertThat(read).isNotDone();

    burst();
    pass(1);
    assertThat(read).isCompleted();
  }

  @Test
  void aReadGetsItsOwnRoundIfNoBurstFollows() {
    burst();
    pass(3);
    CompletableFuture<String> read = read();
    pass(2);

    assertThat(read).isCompleted();
  }

  @Test
  void nothingWaitsOnceTheBurstsHaveStopped() {
    burst();
    pass(50);
    CompletableFuture<String> read = read();
    pass(0);

    assertThat(read).isCompleted();
  }

  private void burst() {
    for (int i = 0; i < 20; i++) {
      node.gate().write(new Batch(new Row("live", 1)));
    }
  }

  private CompletableFuture<String> read() {
    return node.gate().read(filter -> completedFuture("rows"));
  }
}
