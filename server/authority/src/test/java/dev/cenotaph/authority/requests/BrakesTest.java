package dev.cenotaph.authority.requests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.v1.EraseRequest;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrakesTest extends BrakesFixture {
  @Test
  void aRequestStartsWhenItsGracePeriodEndsUnlessItIsCancelled() throws IOException {
    set("olga", grace(60));
    long request = erase("olga", "ann", "bo").get(1).getHeldRequest();
    nowMs += 59_999;
    assertThat(erase("olga", "ann").get(0).getBatch()).as("a repeat restarts nothing").isOne();
    control("olga", Control.newBuilder().setCancel(request));
    reload();
    expire();
    assertThat(erased()).isEmpty();

    nowMs++;
    expire();
    assertThat(erased()).containsExactly("ann");
    assertThat(view().controls().brakes().nextDueMs()).isZero();
  }

  @Test
  void requestsBeyondTheLimitOfAnHourWait() throws IOException {
    twoPeople(limit(2));
    erase("olga", "a");
    erase("olga", "a", "b", "b");
    reload();
    nowMs += HOUR_MS;
    erase("olga", "c");
    erase("pia", "d", "e");
    nowMs += 60_000;
    erase("olga", "c", "f");
    expire();
    assertThat(erased()).containsExactly("a", "b", "d", "e", "f");
  }

  @Test
  void aFileThatWouldPassTheLimitWaitsAsAWhole() {
    twoPeople(limit(3));
    part(2, "a", "b");
    assertThat(approve("pia", 1).getConflict()).contains("not been sent to its end");
    part(0, "c", "d");
    assertThat(erased()).isEmpty();

    approve("pia", 1);
    assertThat(erased()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void anApprovalCoversNoSubjectThatComesLater() {
    twoPeople(limit(3));
    part(9, "a");
    part(8, "b");
    BrakeOrder.Builder approval = BrakeOrder.newBuilder().setApproveBatch(1);
    assertThat(order("pia", approval.setSubjects(1)).hasConflict()).isTrue();
    order("pia", approval.setSubjects(2));
    part(0, "c");
    part(0, "d");
    expire();
    assertThat(erased()).containsExactly("a", "b");

    approve("pia", 2);
    assertThat(erased()).containsExactly("a", "b", "c");
  }

  @Test
  void aBatchThatWasWholeCannotGrowBehindItsApproversBack() {
    twoPeople(limit(0));
    part(0, "a");
    part(1, "a");
    part(0, "b");
    approve("pia", 1);
    assertThat(erased()).containsExactly("a");
  }

  @Test
  void nobodyApprovesTheirOwnRequestEvenWithTokensThatTheyMake() throws IOException {
    twoPeople(limit(1));
    createToken("mask", "olga");
    createToken("veil", "mask");
    erase("olga", "a");
    long request = erase("veil", "b").get(0).getHeldRequest();
    reload();
    for (String own : List.of("olga", "mask", "veil")) {
      assertThat(approve(own, 1).hasConflict()).isTrue();
      assertThat(order(own, BrakeOrder.newBuilder().setApproveRequest(request)).hasConflict())
          .isTrue();
      assertThat(order(own, BrakeOrder.newBuilder().setApproveToken("mask")).hasConflict())
          .isTrue();
    }
    order("pia", BrakeOrder.newBuilder().setApproveToken("mask"));
    assertThat(approve("mask", 1).hasConflict()).as("it made the requester").isTrue();
    assertThat(erased()).containsExactly("a");

    approve("olga", 1);
    assertThat(erased()).containsExactly("a", "b");
  }

  @Test
  void aLoneOperatorMayNameASecondPersonOnce() {
    set("olga", limit(0));
    createToken("pia", "olga");
    erase("olga", "a");
    approve("pia", 1);
    control("olga", Control.newBuilder().setRevokeToken(token("pia")));
    set("olga", grace(0).setApproveAbove(0));
    createToken("mask", "olga");
    erase("olga", "b");
    approve("mask", 2);
    assertThat(erased()).containsExactly("a");
  }

  @Test
  void aRepeatUnderAnotherTicketIsOnRecord() {
    twoPeople(grace(60));
    erase("olga", "ann");
    long events = view().controls().saved().getEvents();
    erase("olga", "ann");
    apply("olga", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));

    assertThat(view().controls().events(Positions.range(events + 1, events + 9)))
        .map(event -> List.of(event.getType(), event.getBy(), event.getDetailsOrThrow("ticket")))
        .containsExactly(List.of("erasure_repeated", "olga", "DSR-1"));
  }

  @Test
  void looseningTakesTwo() throws IOException {
    twoPeople(grace(60).setApproveAbove(5));
    BrakePolicy strict = policy();
    for (PolicyChange.Builder looser :
        List.of(grace(59), limit(6), grace(99).setNoApproval(true))) {
      long proposal = set("olga", looser).getNumber();
      assertThat(set("olga", looser).getNumber()).isEqualTo(proposal).isPositive();
      order("olga", BrakeOrder.newBuilder().setApproveProposal(proposal));
      order("pia", BrakeOrder.newBuilder().setApproveProposal(proposal - 1));
      assertThat(policy()).isEqualTo(strict);
    }
    reload();
    order("pia", BrakeOrder.newBuilder().setApproveProposal(3));
    assertThat(policy()).isEqualTo(BrakePolicy.newBuilder().setGraceS(99).build());

    set("olga", grace(0));
    set("pia", grace(0));
    assertThat(policy()).isEqualTo(Policies.NONE);
  }

  @Test
  void anApprovalDoesNotShortenTheGracePeriodOrCoverTheRestOfTheBatch() {
    twoPeople(grace(60).setApproveAbove(0));
    long request = erase("olga", "a", "b").get(1).getHeldRequest();
    order("pia", BrakeOrder.newBuilder().setApproveRequest(request));
    expire();
    assertThat(erased()).isEmpty();

    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("b");
  }

  @Test
  void theEndOfAHoldMeetsTheBrakes() {
    hold("ann");
    erase("olga", "ann");
    twoPeople(grace(60).setApproveAbove(0));
    control("olga", Control.newBuilder().setLift(1));
    nowMs += 60_000;
    expire();
    assertThat(erased()).isEmpty();

    hold("ann");
    approve("pia", 1);
    expire();
    control("olga", Control.newBuilder().setLift(2));
    expire();
    assertThat(erased()).as("the grace period begins again").isEmpty();

    nowMs += 60_000;
    expire();
    assertThat(erased()).as("one approval is enough").containsExactly("ann");
  }

  @Test
  void aRequestThatIsStillInItsBatchGetsANewGracePeriodToo() throws IOException {
    twoPeople(grace(60).setApproveAbove(0));
    long hold = hold("ann");
    erase("olga", "ann", "bo");
    nowMs += 100_000;
    lift(hold);
    reload();
    approve("pia", 1);
    nowMs += 59_000;
    expire();
    assertThat(erased()).containsExactly("bo");

    nowMs += 1000;
    expire();
    assertThat(erased()).as("one approval is enough").containsExactly("bo", "ann");
  }

  @Test
  void anErasureDatesFromTheEarliestRequestThatItAnswers() {
    twoPeople(limit(0));
    long firstAtMs = nowMs;
    erase("olga", "ann");
    nowMs += HOUR_MS;
    erase("pia", "ann");
    approve("olga", 2);

    assertThat(view().erasure(1).orElseThrow().getRequestedAtMs()).isEqualTo(firstAtMs);
  }

  @Test
  void oneCommandCancelsAFileOfAnySize() throws IOException {
    set("olga", grace(60));
    part(1, IntStream.range(0, 12_000).mapToObj(i -> "s" + i).toArray(String[]::new));
    Change.Builder late =
        call(EraseRequest.newBuilder(), "s11000").setSeenRevision(view().revision());
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    reload();
    assertThat(part(0, "last").getConflict()).contains("b1 was cancelled by olga");
    assertThat(send("olga", late).getOvertaken()).isTrue();
    assertThat(erase("olga", "s11999").get(0).getBatch()).as("a new decision").isEqualTo(2);

    nowMs += 60_000;
    expire();
    expire();
    assertThat(erased()).containsExactly("s11999");
    assertThat(view().controls().holds().numbers().cancelled().size()).isEqualTo(12_000);
    assertThat(view().controls().brakes().open().isEmpty()).isTrue();
  }

  @Test
  void eachCallPlacesAHoldOfItsOwn() {
    long olgas = hold("ann");
    long pias =
        control("pia", Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")))
            .getNumber();
    long renewed = hold("ann");
    erase("olga", "ann");
    lift(olgas);
    lift(pias);
    assertThat(erased()).isEmpty();
    assertThat(events("hold_placed")).map(Event::getBy).containsExactly("olga", "pia", "olga");
    lift(renewed);
    assertThat(erased()).containsExactly("ann");
  }

  @Test
  void aLogOfLevel4KeepsItsOutcomes() {
    machine.close();
    machine = new FenceMachine(dir.resolve("older"), "cluster");
    Io.run(machine::reset);
    format = 4;
    set("olga", grace(60));
    erase("olga", "ann");
    assertThat(List.of(hold("ann"), hold("ann"))).containsExactly(1L, 1L);
    nowMs += 60_000;
    expire();
    erase("pia", "ann");
    set("olga", grace(0));
    set("pia", grace(0));
    lift(1);
    assertThat(erased()).containsExactly("ann");
    assertThat(events("erasure_held")).isEmpty();
    assertThat(events("erasure_repeated")).isEmpty();
    assertThat(LevelledFields.levelNeeded(view().controls().holds().request(1).orElseThrow()))
        .isZero();
  }

  @Test
  void aCancellationStopsARequestThatHasMovedToAnotherBatch() throws IOException {
    twoPeople(limit(0));
    long hold = hold("s5999");
    erase("olga", IntStream.range(0, 6000).mapToObj(i -> "s" + i).toArray(String[]::new));
    order("pia", BrakeOrder.newBuilder().setApproveRequest(6000));
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    reload();
    lift(hold);
    expire();
    assertThat(erased()).isEmpty();
    assertThat(events("erasure_cancelled")).hasSize(6000);
  }

  @Test
  void aRepeatIsOnRecordInEveryBatchWhoseCancellationWouldEndIt() {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    apply("olga", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));
    assertThat(events("erasure_repeated")).hasSize(1);
    lift(hold);
    erase("olga", "ann");
    assertThat(List.of(batch(1).getRepeats(), batch(2).getRepeats())).containsExactly(2L, 2L);
  }

  @Test
  void cancellingOneOperatorsRequestLeavesAnothers() throws IOException {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    apply("pia", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));
    reload();
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    lift(hold);
    nowMs += 60_000;
    expire();
    assertThat(view().history("ann")).map(Act::by).containsExactly("pia");
    assertThat(events("erasure_delayed"))
        .map(event -> event.getBy() + " " + event.getDetailsOrDefault("ticket", ""))
        .containsExactly("olga ", "pia DSR-1");
    assertThat(List.of(batch(1).getShared(), batch(2).getShared())).containsExactly(1L, 1L);
  }

  @Test
  void theFirstRequestToStartAnswersTheOthers() {
    twoPeople(limit(2));
    long hold = hold("held");
    erase("olga", "ann", "held", "cy");
    erase("pia", "ann", "held");
    lift(hold);
    approve("pia", 1);
    assertThat(erased()).containsExactly("ann", "held", "cy");
    assertThat(events("erasure_joined")).map(Event::getBy).containsExactly("olga", "olga");
    assertThat(view().controls().holds().numbers().waiting().isEmpty()).isTrue();
  }

  @Test
  void aWaitingRequestsFirstHoldIsAnnounced() {
    set("olga", grace(60));
    erase("olga", "ann");
    hold("ann");
    hold("ann");
    assertThat(events("erasure_held")).map(Event::getSubject).containsExactly("ann");
  }

  @Test
  void aHeldRequestKeepsItsGracePeriodWhenThePolicyIsLoosened() throws IOException {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    set("olga", grace(0));
    set("pia", grace(0));
    reload();
    lift(hold);
    nowMs += 59_999;
    expire();
    assertThat(erased()).isEmpty();
    nowMs++;
    expire();
    assertThat(erased()).containsExactly("ann");
  }

  @Test
  void erasedSubjectsInAFilesLaterPartsDoNotCount() throws IOException {
    erase("olga", "x", "y", "z");
    twoPeople(limit(2));
    part(4, "a");
    part(2, "b", "x");
    expire();
    assertThat(erased()).hasSize(3);
    reload();
    part(0, "y", "z");
    expire();
    erase("olga", "over");
    assertThat(erased()).containsExactly("x", "y", "z", "a", "b");
  }

  @Test
  void aFileWhoseLastPartPassesTheLimitWaitsAsAWhole() {
    erase("olga", "x");
    twoPeople(limit(2));
    part(3, "a");
    part(1, "b", "x");
    part(0, "c");
    part(0, "x");
    expire();
    assertThat(erased()).containsExactly("x");
  }

  @Test
  void whoeverRevokesEveryOtherOperatorNeedsAnApproval() throws IOException {
    twoPeople(grace(60));
    long hold = hold("held");
    erase("olga", "held");
    nowMs += 60_000;
    expire();
    erase("olga", "before");
    createToken("mask", "olga");
    revoke("pia", "mask");
    reload();
    erase("mask", "after");
    lift(hold);
    nowMs += 60_000;
    expire();
    approve("mask", 2);
    expire();
    assertThat(erased()).isEmpty();

    approve("newly-configured", 2);
    erase("olga", "later");
    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("before", "later");
  }

  @Test
  void aRevocationThatLocksNobodyOutNeedsNoApproval() {
    createToken("leaver", "olga");
    twoPeople(grace(60));
    erase("olga", "ann");
    revoke("leaver", "olga");
    revoke("pia", "pia");
    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("ann");
  }
}
