package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogMarksTest extends Scenario {
  /** A log from before the marks is judged by the incarnation, and 0 would let any log pass. */
  @Test
  void theIncarnationIsKnownOnceTheMarkIs() {
    restartUnopened();
    CompletableFuture<Long> seen =
        node.logMarks().atStart().thenApply(mark -> node.status().incarnation());
    pass(200);

    assertThat(seen).isCompletedWithValue(2L);
  }
}
