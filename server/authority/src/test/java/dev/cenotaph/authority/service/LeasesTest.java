package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LeaseClaim;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeasesTest extends AuthorityFixture {
  private static final int LEASE_MS = 2000;

  @BeforeEach
  void takeALease() {
    answer(
        participants.start(
            startRequest("search-0", 2, 1).toBuilder().setLeaseMs(LEASE_MS).build()));
    loop.pass(Duration.ofSeconds(10));
    barrier(2, 0);
  }

  @Test
  void anAcknowledgementWaitsUntilTheHolderReportsTheFence() {
    CompletableFuture<?> call = request("a");
    barrier(2, 0);
    assertThat(settled(call)).isNotDone();

    barrier(2, 1);
    assertThat(settled(call)).isCompleted();
  }

  @Test
  void aHolderThatAsksButNeverHearsDelaysItByOneLeaseOnly() {
    CompletableFuture<?> call = request("a");
    for (int ms = 0; ms < LEASE_MS; ms += 100) {
      loop.pass(Duration.ofMillis(100));
      barrier(2, 0);
    }
    assertThat(call).isNotDone();

    loop.pass(Duration.ofMillis(400));
    assertThat(call).isCompleted();
  }

  @Test
  void aHolderThatIsLongDeadDelaysNothing() {
    loop.pass(Duration.ofSeconds(3));

    assertThat(request("a")).isCompleted();
  }

  @Test
  void aNewIncarnationDoesNotSpeakForTheOldOnesLease() {
    start("search-0", 3, 2);
    CompletableFuture<?> call = request("a");
    barrier(3, 1);

    assertThat(settled(call)).isNotDone();
  }

  @Test
  void restartedMembersAssumeThatTheyGaveAFullLease() {
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
    loop.pass(Duration.ofMillis(100));
    // No store node attests here, so an operator vouches for the disks.
    var unused = authority.controls().change(Control.newBuilder().setConfirmHolds(true), "ann");
    CompletableFuture<?> call = request("a");
    loop.pass(Duration.ofMillis(LEASE_MS));
    assertThat(call).isNotDone();

    loop.pass(Duration.ofMillis(400));
    assertThat(call).isCompleted();
  }

  @Test
  void aSuccessorStartsWhileAnErasureWaitsOutTheDeadHoldersLease() {
    CompletableFuture<?> call = request("a");

    CompletableFuture<?> start =
        participants.start(startRequest("search-0", 3, 2).toBuilder().setLeaseMs(LEASE_MS).build());

    assertThat(settled(start)).isCompleted();
    assertThat(call).isNotDone();
  }

  @Test
  void aMemberThatLacksAStartDoesNotAnswerItsFirstBarrier() {
    BarrierRequest first =
        BarrierRequest.newBuilder()
            .setRound(1)
            .setFrom(incarnation("search-0", 3))
            .setLease(LeaseClaim.newBuilder().setLengthMs(LEASE_MS).setStarting(true))
            .build();
    assertThat(node(1).barriers().answer(first)).isEmpty();

    start("search-0", 3, 2);

    assertThat(node(1).barriers().answer(first)).isPresent();
  }

  private CompletableFuture<?> request(String subject) {
    return settled(authority.erase(List.of(change(subject, 0)), "ann"));
  }

  /** Only members 1 and 2 hear it, so the member that acknowledges knows of no lease. */
  private void barrier(long incarnation, long position) {
    BarrierRequest request =
        BarrierRequest.newBuilder()
            .setRound(1)
            .setFrom(incarnation("search-0", incarnation))
            .setPosition(position)
            .setLease(LeaseClaim.newBuilder().setLengthMs(incarnation == 2 ? LEASE_MS : 0))
            .build();
    node(1).barriers().answer(request);
    node(2).barriers().answer(request);
  }
}
