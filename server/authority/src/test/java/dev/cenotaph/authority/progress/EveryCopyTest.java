package dev.cenotaph.authority.progress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.CopiesFixture;
import dev.cenotaph.authority.state.v1.Alert;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.HeldBackup;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.RecheckOrder;
import dev.cenotaph.protocol.v1.RecheckResult;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.SweepReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The promises cover each of a shard's copies. */
class EveryCopyTest extends CopiesFixture {
  @Test
  void anErasureWaitsForEveryCopyOfItsShardAndNoOther() {
    register(4, 3);
    long id = erase();
    assertThat(waitsFor(id)).containsExactly("kv-0", "kv-1", "kv-2");
    confirm(0, 2);
    assertThat(waitsFor(id)).containsExactly("kv-1");
    Map<CopyId, Long> backlogs = read(view -> view.backlogs("kv"));
    assertThat(backlogs.keySet().stream().filter(copy -> backlogs.get(copy) > 0))
        .extracting(CopyId::node)
        .containsExactly("kv-1");
    assertThat(erasure(id).getFirstCompletedAtMs()).isZero();

    confirm(1);
    assertThat(waitsFor(id)).isEmpty();
    assertThat(erasure(id).getFirstCompletedAtMs()).isEqualTo(now);
    assertThat(progress(id).getVerifiedAtMs()).isEqualTo(now);
    assertThat(erasure(id).getNothingFound()).isTrue();
  }

  @Test
  void aNodesOtherCopyCannotConfirmForThisOne() {
    register(3, 3);
    long id = erase();
    confirm(0, 2);
    apply(Change.newBuilder().setStart(onDisk(1, 7).clearShard().setReplaces(0)));
    var receipt = receipt(1).setVerified(all().toMessage());
    receipt.getFromBuilder().clearShard();

    Standing standing = apply(Change.newBuilder().setReceipt(receipt)).getConfirmed().getStanding();

    assertThat(standing).isEqualTo(Standing.CURRENT);
    assertThat(waitsFor(id)).containsExactly("kv-1");
  }

  @Test
  void theRowsRemovedAreTheShardsAndAreExactOnlyIfEveryCountIs() {
    register(1, 3);
    long id = erase();
    swept(0, 3);
    swept(1, 5);
    swept(2, 5);
    assertThat(progress(id).getRowsRemoved()).isEqualTo(5);
    assertThat(progress(id).getCountExact()).isTrue();

    long next = erase();
    confirm(1, 2);
    apply(
        Change.newBuilder()
            .setReceipt(receipt(0).setCountedFrom(0).setVerified(all().toMessage())));
    assertThat(progress(next).getCountExact()).isFalse();
    assertThat(erasure(next).getNothingFound()).isFalse();
  }

  @Test
  void itIsPurgedOnceEveryCopyHasPurgedAndAFindOnAnyOneReopensIt() {
    register(1, 3);
    long id = erase();
    confirm(0, 1, 2);
    purge(0, 1);
    assertThat(progress(id).getPurgedAtMs()).isZero();
    purge(2);
    assertThat(progress(id).getPurgedAtMs()).isEqualTo(now);

    find(2, id);
    confirm(0);
    assertThat(waitsFor(id)).containsExactly("kv-2");
    confirm(2);
    assertThat(waitsFor(id)).isEmpty();
    assertThat(progress(id).getLapses()).isEqualTo(1);
    assertThat(progress(id).getPurgedAtMs()).isZero();
  }

  @Test
  void aBackupFromBeforeAFindsPurgeIsListedThoughItsClockWasAhead() {
    register(1, 1);
    long id = erase();
    confirm(0);
    purge(0);
    find(0, id);
    confirm(0);
    Observation.Builder seen = Observation.newBuilder();
    seen.getBackupsBuilder()
        .addBackupsBuilder()
        .setId("ahead")
        .setTakenAtMs(now + 120_000)
        .setSwept(all().toMessage())
        .setPurged(all().toMessage());
    observe(0, seen);

    purge(0);

    assertThat(aftermath(id).getBackupsList())
        .extracting(HeldBackup::getId)
        .containsExactly("ahead");
    assertThat(progress(id).getPurgedAtMs()).isEqualTo(now);
  }

  @Test
  void aRecheckStandsUntilEveryCopyHasAnsweredAndGivesTheWorstAnswer() {
    register(1, 3);
    long id = erase();
    confirm(0, 1, 2);
    RecheckOrder order = apply(Change.newBuilder().setRecheck(subject())).getRecheck();
    RecheckResult.Builder answer =
        RecheckResult.newBuilder().setNumber(order.getNumber()).setPosition(id);

    observe(0, Observation.newBuilder().setRechecked(answer));
    observe(1, Observation.newBuilder().setRechecked(answer.clone().setRows(4)));
    assertThat(read(view -> view.directives("kv-2")).getRechecksCount()).isEqualTo(1);
    assertThat(aftermath(id).hasRecheck()).isFalse();

    observe(2, Observation.newBuilder().setRechecked(answer));
    assertThat(read(view -> view.directives("kv-2")).getRechecksCount()).isZero();
    assertThat(aftermath(id).getRecheck().getResult().getRows()).isEqualTo(4);
    assertThat(aftermath(id).getRecheck().getNode()).isEqualTo("kv-1");
  }

  @Test
  void everyCopysBackupsAreListedAndTheFailingCopyIsTheOneShown() {
    register(1, 3);
    long id = erase();
    for (int node : List.of(0, 2)) {
      Observation.Builder seen = Observation.newBuilder();
      seen.getBackupsBuilder().addBackupsBuilder().setId("first");
      observe(node, seen);
    }
    confirm(0, 1);
    SweepReport.Builder failing =
        SweepReport.newBuilder().setPosition(id).setFailedAttempts(9).setLastError("Disk full");
    apply(Change.newBuilder().setReceipt(receipt(2).addReports(failing)));

    assertThat(aftermath(id).getBackupsList())
        .extracting(HeldBackup::getNode)
        .containsExactly("kv-0", "kv-2");
    assertThat(progress(id).getLastError()).isEqualTo("Disk full");
    List<Alert> alerts = read(view -> view.controls().saved().getAlertsList());
    assertThat(alerts).map(CopyId::of).containsExactly(new CopyId("kv-2", 0));
  }

  @Test
  void aNewCopyHoldsUpOnlyWhatItsShardHadNotConfirmed() {
    register(1, 1);
    long done = erase();
    swept(0, 2);
    long completedAt = now;
    purge(0);
    long open = erase();
    raise();

    assertThat(waitsFor(done)).isEmpty();
    assertThat(progress(done).getPurgedAtMs()).isNotZero();
    assertThat(waitsFor(open)).containsExactly("kv-0", "kv-1", "kv-2");
    assertThat(start(onDisk(1, 101)).getRegisteredAt()).isEqualTo(open);
    assertThat(progress(done).getPurgedAtMs()).as("it may have been sent old bytes").isZero();

    confirm(1);
    find(1, done);
    assertThat(waitsFor(done)).containsExactly("kv-1");
    assertThat(erasure(done).getFirstCompletedAtMs()).isEqualTo(completedAt);
  }

  @Test
  void aStoresWrongClockDatesNoAnswer() {
    register(1, 1);
    for (long wrongByMs : List.of(-3_600_000L, 3_600_000L)) {
      long id = erase();
      now += 7_200_000;
      apply(
          Change.newBuilder()
              .setReceipt(
                  receipt(0).setVerified(all().toMessage()).setVerifiedAtMs(now + wrongByMs)));

      assertThat(erasure(id).getFirstAnsweredAtMs()).isEqualTo(now);
    }
  }

  @Test
  void nothingFoundIsNotClaimedAfterAnAcceptedLoss() {
    register(1, 1);
    observe(0, logReached(500));
    long before = erase();
    confirm(0);
    observe(0, logReached(500 + Limits.OFFSETS_SKIPPED_BY_LOSS));
    long after = erase();
    confirm(0);

    assertThat(erasure(before).getNothingFound()).isTrue();
    assertThat(waitsFor(after)).isEmpty();
    assertThat(erasure(after).getNothingFound()).isFalse();
  }

  @Test
  void aLossThatIsFoundLateWithdrawsNothingFoundFromTheErasuresSinceIt() {
    register(1, 1);
    long before = erase();
    confirm(0);
    long since = erase();
    confirm(0);
    observe(
        0,
        Observation.newBuilder()
            .setLossAccepted(true)
            .setSweptBeforeLoss(Positions.of(before).toMessage()));

    assertThat(erasure(before).getNothingFound()).isTrue();
    assertThat(erasure(since).getNothingFound()).isFalse();
  }

  @Test
  void aLossThatOneCopyAcceptsCountsForItsShard() {
    register(1, 3);
    observe(1, Observation.newBuilder().setLossAccepted(true));
    long id = erase();
    confirm(0, 1, 2);

    assertThat(erasure(id).getNothingFound()).isFalse();
  }

  private static Observation.Builder logReached(long offset) {
    return Observation.newBuilder().setLogReached(LogMark.newBuilder().setOffset(offset));
  }
}
