package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void andOnlyOnceAMajorityHasSyncedIt() {
    authority.syncedOnlyTo.putAll(Map.of(0, 5L, 1, 5L, 2, 6L));

    node.logMarks().committed(LogMark.newBuilder().setOffset(6).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(1);
    node.logMarks().committed(LogMark.newBuilder().setOffset(9).build(), false);
    CompletableFuture<Void> later = node.logMarks().commitsHeard();
    pass(1000);

    assertThat(heard).isNotDone();
    assertThat(write(new Row("ann", 1)).admitted).as("barriers pass meanwhile").hasSize(1);
    authority.syncedOnlyTo.put(1, 6L);
    pass(110);
    assertThat(heard).isDone();
    assertThat(later).isNotDone();
  }

  @Test
  void theAuthorityIsToldWhileItsDisksHoldUpWrites() {
    authority.syncedOnlyTo.putAll(Map.of(0, 0L, 1, 0L));
    node.logMarks().committed(LogMark.newBuilder().setOffset(6).build(), false);
    var unused = node.logMarks().commitsHeard();
    assertThat(troubleAfter(6_000)).isEmpty();

    assertThat(troubleAfter(5_000)).contains("cannot sync their disks");
    pass(60_000);
    CompletableFuture<Void> latest = node.logMarks().commitsHeard();
    assertThat(troubleAfter(100)).contains("cannot sync their disks");

    authority.syncedOnlyTo.remove(0);
    assertThat(troubleAfter(200)).isEmpty();
    assertThat(latest).isDone();
  }

  private String troubleAfter(long millis) {
    pass(millis);
    node.reportTrouble(null);
    pass(3_000);
    return authority.trouble;
  }

  @Test
  void aQuickSyncIsNoticedAtOnce() {
    authority.syncedOnlyTo.putAll(Map.of(0, 0L, 1, 0L, 2, 0L));
    node.logMarks().committed(LogMark.newBuilder().setOffset(6).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(2);

    authority.syncedOnlyTo.clear();
    pass(2);

    assertThat(heard).isDone();
  }

  @Test
  void membersThatWillTellOfTheirSyncsAreNotAskedAgain() {
    authority.tellsOfSyncs = true;
    authority.syncedOnlyTo.putAll(Map.of(0, 5L, 1, 5L, 2, 5L));
    node.logMarks().committed(LogMark.newBuilder().setOffset(5).setWritten(6).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(2);
    long barriers = authority.barriersToMembers;
    pass(20);
    List<Runnable> notices = List.copyOf(authority.syncNotices.values());

    notices.get(0).run();
    pass(1);
    assertThat(heard).isNotDone();
    notices.get(1).run();
    pass(1);

    assertThat(heard).isDone();
    assertThat(authority.barriersToMembers).isEqualTo(barriers);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void oneMembersHungDiskHoldsNoCommitForLong(int member, boolean othersTell) {
    authority.tellsOfSyncs = othersTell;
    authority.syncedOnlyTo.put(member, 0L);

    node.logMarks().committed(LogMark.newBuilder().setOffset(6).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(70);

    assertThat(heard).isDone();
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void andForOnlyAMomentWhereSyncsHaveBeenQuick(int member) {
    authority.tellsOfSyncs = true;
    for (int offset = 1; offset < 100; offset++) {
      assertThat(heardWithin(offset, 8)).isTrue();
    }
    authority.syncedOnlyTo.put(member, 0L);

    assertThat(heardWithin(100, 3)).isTrue();
  }

  private boolean heardWithin(long offset, long millis) {
    node.logMarks().committed(LogMark.newBuilder().setOffset(offset).build(), false);
    CompletableFuture<Void> heard = node.logMarks().commitsHeard();
    pass(millis);
    return heard.isDone();
  }

  @Test
  void marksAreGatheredFromAMajorityAndThenFromEachMemberThatReturns() {
    LogMark mark = LogMark.newBuilder().setOffset(6).build();
    authority.marks.put(2, mark);
    authority.silent[1] = true;
    authority.silent[2] = true;
    CompletableFuture<Void> gathered = node.logMarks().gatherMarks();
    pass(500);
    assertThat(gathered).isNotDone();

    authority.silent[1] = false;
    pass(200);
    assertThat(gathered).isDone();
    pass(60_000);
    assertThat(node.logMarks().membersMarks()).isEmpty();

    authority.silent[2] = false;
    pass(1_200);
    assertThat(node.logMarks().membersMarks()).containsExactly(mark);
  }

  @Test
  void membersMayForgetALostMarkOnlyOnceTheLossAndItsAlertAreCommitted() {
    List<StoreFault> warnings = new ArrayList<>();
    custody =
        new Custody(
            new BackupReportsTest.NoRows(), new NewNodeTest.NoPurger(), List::of, () -> warnings);
    restart();
    pass(200);
    LogMark lost = LogMark.newBuilder().setOffset(6).build();
    warnings.add(StoreFault.newBuilder().setKind(StoreFault.Kind.WRITES_LOST).build());
    authority.forgotStart = true;

    CompletableFuture<List<Observation>> onRecord =
        node.logMarks()
            .reportLoss(lost, false)
            .thenApply(
                done ->
                    authority.receipts.stream()
                        .flatMap(receipt -> receipt.getObservationsList().stream())
                        .toList());
    pass(100);
    assertThat(onRecord).isNotDone();
    assertThat(authority.reportedLost).isEmpty();

    authority.forgotStart = false;
    pass(400);
    assertThat(onRecord).isDone();
    assertThat(onRecord.join())
        .anyMatch(Observation::getLossAccepted)
        .anyMatch(seen -> seen.getFaults().getFaultsList().equals(warnings));
    assertThat(authority.reportedLost).containsExactly(lost);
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
