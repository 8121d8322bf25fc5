package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What an incarnation must not keep to itself when it ends. */
class HandOverTest extends Scenario {
  @Test
  void everyRequestInAGateThatClosesHasOneAnswer() {
    authority.fence("gone");
    Batch answered = write(new Row("gone", 1));
    authority.auditDown = true;
    Batch unrecorded = write(new Row("gone", 1), new Row("live", 1));
    Arrays.fill(authority.silent, true);
    Batch waiting = write(new Row("live", 1));
    CompletableFuture<?> read = node.gate().read(CompletableFuture::completedFuture);

    node.closeGate();
    Batch late = new Batch(new Row("live", 1));
    node.gate().write(late);

    assertThat(answered.refused).hasSize(1);
    assertThat(answered.turnedAway).isEmpty();
    assertThat(unrecorded.admitted).containsExactly(new Row("live", 1));
    assertThat(unrecorded.turnedAway).containsExactly(new Row("gone", 1));
    assertThat(waiting.turnedAway).isEqualTo(waiting.writes);
    assertThat(late.turnedAway).isEqualTo(late.writes);
    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void anEnginesRefusalIsInTheAuditLogBeforeItCountsAsSaved() {
    CompletableFuture<Boolean> audited = adopt(1).thenApply(saved -> !authority.audited.isEmpty());
    pass(10);

    assertThat(audited).isCompletedWithValue(true);
  }

  @Test
  void whileTheAuditLogIsDownOnlyTheFirstWaitsForIt() {
    authority.auditDown = true;
    CompletableFuture<Boolean> first = adopt(1);
    pass(900);
    assertThat(first).isNotDone();
    pass(200);
    assertThat(first).isCompletedWithValue(true);

    CompletableFuture<Boolean> second = adopt(2);
    pass(10);
    assertThat(second).isCompletedWithValue(true);
  }

  private CompletableFuture<Boolean> adopt(long sequence) {
    Refusal.Builder event = Refusal.newBuilder().setSubject("gone").setSequence(sequence);
    return node.audit(RefusalBatch.newBuilder().setBootId(7).addRefusals(event).build());
  }
}
