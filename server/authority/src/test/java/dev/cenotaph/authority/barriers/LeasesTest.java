package dev.cenotaph.authority.barriers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.witness.RollbackCheck;
import dev.cenotaph.core.Positions;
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
  void aSilentHolderIsWaitedOutEvenIfItsClockRunsSlow() {
    barrier(2, 0);
    CompletableFuture<?> call = request("a");
    loop.pass(Duration.ofMillis(LEASE_MS * 108 / 100));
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
    restartMembers();
    CompletableFuture<?> call = request("a");
    loop.pass(Duration.ofMillis(LEASE_MS));
    assertThat(call).isNotDone();

    loop.pass(Duration.ofMillis(400));
    assertThat(call).isCompleted();
  }

  @Test
  void theyAlsoAssumeALeaseThatAnOperatorOrderedAndThenEnded() {
    answer(authority.controls().lease("ledger", 5, Requester.named("ann")));
    answer(authority.controls().lease("ledger", 0, Requester.named("ann")));
    restartMembers();
    CompletableFuture<?> call = request("a");
    loop.pass(Duration.ofMillis(5500));
    assertThat(call).isNotDone();
    loop.pass(Duration.ofMillis(800));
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

  @Test
  void aRetiredHolderThatGoesOnAskingDelaysOnlyUntilItsLastLeaseEnds() {
    retire();
    CompletableFuture<?> first = request("a");
    assertThat(first).isNotDone();
    for (int ms = 0; ms < LEASE_MS + 400; ms += 100) {
      loop.pass(Duration.ofMillis(100));
      barrier(2, 0);
    }

    assertThat(first).isCompleted();
    assertThat(request("b")).isCompleted();
  }

  @Test
  void restartedMembersDoNotWaitForAStoreThatWasRetiredLongAgo() {
    retire();
    loop.pass(Duration.ofMinutes(3));
    restartMembers();
    loop.pass(RollbackCheck.FIRST_CONTACT);

    assertThat(request("a")).isCompleted();
  }

  @Test
  void theyWaitForOneThatWasRetiredJustBeforeTheTimeOfDayJumped() {
    retire();
    loop.stepTimeOfDay(Duration.ofMinutes(3));
    restartMembers();

    CompletableFuture<?> call = request("a");

    assertThat(call).isNotDone();
  }

  @Test
  void aSilentHolderDelaysOnlyTheAnswersThatShowAFenceWhichItLacks() {
    CompletableFuture<?> earlier = request("earlier");
    barrier(2, 1);
    assertThat(settled(earlier)).isCompleted();
    CompletableFuture<?> erasure = request("a");

    for (int member = 0; member < 3; member++) {
      Authority at = node(member).operations();
      List<CompletableFuture<?>> showing =
          List.of(
              settled(at.subject("a")),
              settled(at.history("a")),
              settled(at.erasure(2)),
              settled(at.acts(0, 10)),
              settled(at.position()),
              settled(at.custodian().aftermath(2)),
              settled(at.controls().read(view -> view.catalog().entries(Positions.of(2)))));
      List<CompletableFuture<?>> others =
          List.of(
              settled(at.subject("bystander")),
              settled(at.subject("earlier")),
              settled(at.erasure(1)),
              settled(at.stores()),
              settled(at.controls().read(View::shards)),
              settled(node(member).participants().head()));
      assertThat(showing).noneMatch(CompletableFuture::isDone);
      assertThat(others).allSatisfy(call -> assertThat(call).isCompleted());
    }
    assertThat(settled(participants.start(startRequest("ledger-0", 2, 1)))).isCompleted();
    assertThat(erasure).isNotDone();
  }

  @Test
  void anErasureOutlastsADeadHoldersUsualLease() {
    barrier(2, 0, 5500);
    CompletableFuture<?> call = request("a");
    loop.pass(Duration.ofSeconds(6));
    assertThat(call).isNotDone();

    loop.pass(Duration.ofMillis(300));
    assertThat(call).isCompleted();
  }

  @Test
  void anErasureThatCannotOutlastALeaseNamesItsHolder() {
    barrier(2, 0, 40_000);
    CompletableFuture<?> call = node(1).operations().erase(List.of(change("a", 0)), "ann");
    loop.pass(Duration.ofSeconds(14));

    assertThat(call).isDone();
    assertThatThrownBy(call::join).hasMessageContaining("once search-0 has it");
  }

  @Test
  void aReportCountsThoughItClaimsNoLease() {
    CompletableFuture<?> call = request("a");
    barrier(2, 1, 0);

    assertThat(settled(call)).isCompleted();
  }

  /** Its answer waits for witnesses, and no store node attests here. */
  private void retire() {
    var unused = settled(authority.retire("search", "ann"));
    assertThat(authority.controls().peek(view -> view.isRetired("search"))).contains(true);
  }

  private void restartMembers() {
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
    loop.pass(Duration.ofMillis(100));
    // No store node attests here, so an operator vouches for the disks.
    var unused =
        authority
            .controls()
            .change(Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true), "ann");
  }

  private CompletableFuture<?> request(String subject) {
    return settled(authority.erase(List.of(change(subject, 0)), "ann"));
  }

  /** Only members 1 and 2 hear it, so the member that acknowledges knows of no lease. */
  private void barrier(long incarnation, long position) {
    barrier(incarnation, position, incarnation == 2 ? LEASE_MS : 0);
  }

  private void barrier(long incarnation, long position, int leaseMs) {
    BarrierRequest request =
        BarrierRequest.newBuilder()
            .setRound(1)
            .setFrom(incarnation("search-0", incarnation))
            .setPosition(position)
            .setLease(LeaseClaim.newBuilder().setLengthMs(leaseMs))
            .build();
    node(1).barriers().answer(request);
    node(2).barriers().answer(request);
  }
}
