package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.LogMark;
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

  @Test
  void aCommitCountsAsHeardOnlyOnceAMajorityHasAnswered() {
    LogMark mark = LogMark.newBuilder().setOffset(6).build();
    authority.silent[0] = true;
    authority.silent[1] = true;

    node.logMarks().committed(mark, false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(100);

    assertThat(authority.committed).isEqualTo(mark);
    assertThat(heard).isNotDone();
    authority.silent[0] = false;
    pass(100);
    assertThat(heard).isDone();
  }

  @Test
  void aPrimarysLastCommitGetsABarrierOfItsOwn() {
    LogMark mark = LogMark.newBuilder().setOffset(6).build();
    write(new Row("ann", 1));

    node.logMarks().committed(mark, true);
    pass(70);

    assertThat(authority.committed).isEqualTo(mark);
  }
}
