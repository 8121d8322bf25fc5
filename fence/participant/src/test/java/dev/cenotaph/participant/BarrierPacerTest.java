package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.LogMark;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BarrierPacerTest extends Scenario {
  @Test
  void aReadBetweenBurstsSharesTheNextWritesRound() {
    burst();
    pass(3);
    CompletableFuture<String> read = read();
    pass(5);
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
    pass(6);

    assertThat(read).isCompleted();
  }

  @Test
  void aBurstThatTakesMostOfAMillisecondToArriveSharesOneRound() {
    burst();
    pass(8);
    Batch first = send();
    loop.pass(Duration.ofNanos(900_000));
    assertThat(first.admitted).isEmpty();

    Batch last = send();
    loop.pass(Duration.ofNanos(100_000));

    assertThat(first.admitted).hasSize(1);
    assertThat(last.admitted).hasSize(1);
  }

  @Test
  void nothingWaitsOnceTheBurstsHaveStopped() {
    burst();
    pass(50);
    CompletableFuture<String> read = read();
    pass(0);

    assertThat(read).isCompleted();
  }

  @Test
  void aBurstsMarkLeavesAtOnce() {
    burst();
    pass(8);
    burst();
    pass(1);

    node.logMarks().committed(LogMark.newBuilder().setOffset(6).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(0);

    assertThat(heard).isDone();
  }

  @Test
  void roundsStayOneAndAHalfMillisecondsApartOnAverage() {
    burst();
    pass(8);
    authority.barriersToMembers = 0;

    for (int ms = 0; ms < 200; ms++) {
      burst();
      var unused = node.logMarks().commitsHeard();
      pass(1);
    }

    assertThat(authority.barriersToMembers / 2).isBetween(130, 137);
  }

  @Test
  void aStragglerWaitsOnlyForOthersOfItsKind() {
    burst();
    pass(0);
    Batch straggler = send();
    pass(1);
    assertThat(straggler.admitted).hasSize(1);

    Batch next = send();
    loop.pass(Duration.ofNanos(900_000));
    assertThat(next.admitted).isEmpty();
    loop.pass(Duration.ofNanos(100_000));
    assertThat(next.admitted).hasSize(1);
  }

  private Batch send() {
    Batch batch = new Batch(new Row("live", 1));
    node.gate().write(batch);
    return batch;
  }

  private void burst() {
    for (int i = 0; i < 20; i++) {
      send();
    }
  }

  private CompletableFuture<String> read() {
    return node.gate().read(filter -> completedFuture("rows"));
  }
}
