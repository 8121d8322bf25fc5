package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.SweepReport;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SweepCountsTest extends Scenario {
  @Test
  void aSlowSweepReportsItsTotalAtOnceAndItsProgressAsItGoes() {
    authority.directives = Directives.newBuilder().setVersion(1).setRowsPerS(20).build();
    rows.addAll(Collections.nCopies(600, new Row("gone", 1)));
    pass(1000);
    authority.fence("gone");
    pass(6000);

    assertThat(authority.reports)
        .filteredOn(SweepReport::hasRowsLeft)
        .hasSizeBetween(5, 15)
        .allMatch(report -> report.getRowsSwept() + report.getRowsLeft() == 600);
    assertThat(lastReport().getRowsLeft()).isBetween((long) rows.size(), rows.size() + 20L);

    CompletableFuture<Void> stopped = node.stopSweeping();
    pass(3000);
    assertThat(stopped).isDone();
    assertThat(lastReport().getRowsLeft()).isEqualTo(rows.size());
  }

  @Test
  void aNodeWhoseEngineIsBehindItsWritersDoesNotStopToCount() {
    authority.directives = Directives.newBuilder().setVersion(1).setPaused(true).build();
    rows.addAll(Collections.nCopies(600, new Row("gone", 1)));
    pass(1000);
    authority.fence("gone");
    pass(1000);
    authority.directives = Directives.newBuilder().setVersion(2).setRowsPerS(20).build();

    for (int i = 0; i < 40; i++) {
      Batch unapplied = new Batch(new Row("ann", 1));
      unapplied.mayLand = new CompletableFuture<>();
      node.gate().write(unapplied);
      pass(100);
    }

    assertThat(rows).hasSizeLessThan(600);
    assertThat(authority.reports).isNotEmpty().noneMatch(SweepReport::hasRowsLeft);
  }

  @Test
  void aCleanStopHandsOnWholeCountsAndACrashDoesNot() {
    stopCleanly();
    long afterStop = authority.fence("ann");
    restart();
    assertThat(counted(afterStop)).isTrue();

    long afterCrash = authority.fence("bob");
    restart();
    assertThat(counted(afterCrash)).isFalse();
    assertThat(counted(authority.fence("cy"))).isTrue();
  }

  @Test
  void aCleanStopHandsNothingOnToOtherData() {
    Positions backup = progress;
    stopCleanly();
    long erasure = authority.fence("ann");
    progress = backup;
    restart();

    assertThat(counted(erasure)).isFalse();
  }

  @Test
  void rowsThatARestoreBroughtBackAreCountedForNoErasure() {
    List<Row> backup = Collections.nCopies(6, new Row("ann", 1));
    authority.fence("ann");
    pass(1000);
    authority.fence("ann");
    for (int i = 0; i < 300; i++) {
      authority.fence("other-" + i);
    }
    pass(6000);
    long second = authority.fence("ann");
    rows.addAll(backup);
    progress = Positions.NONE;
    restart();

    assertThat(counted(second)).isFalse();
    assertThat(rows).isEmpty();
    assertThat(authority.reports).allMatch(report -> report.getRowsSwept() == 0);
  }

  @Test
  void aConfirmedCountDoesNotRiseWhenOldRowsComeBack() {
    assertThat(counted(authority.fence("ann"))).isTrue();
    rows.add(new Row("ann", 1));
    progress = Positions.NONE;
    restart();
    pass(5000);

    assertThat(rows).isEmpty();
    assertThat(authority.reports).allMatch(report -> report.getRowsSwept() == 0);
  }

  @Test
  void anExternalStoreThatComesBackEmptyReportsALossAndOneThatRestartsDoesNot() {
    store = new StoreSpec("cache", StoreKind.EXTERNAL, 1, null);
    authority.incarnation = 0;
    restart();
    pass(1000);
    restart();
    pass(1000);
    assertThat(observations()).noneMatch(Observation::getLossAccepted);

    progress = Positions.NONE;
    restart();
    pass(1000);
    assertThat(observations()).anyMatch(Observation::getLossAccepted);
  }

  private List<Observation> observations() {
    return authority.receipts.stream()
        .flatMap(each -> each.getObservationsList().stream())
        .toList();
  }

  @Test
  void aLoggedRowThatIsNotReplayedLeavesTheCountShort() {
    stopCleanly();
    long erasure = authority.fence("ann");
    restartUnopened();
    pass(500);
    node.gate().replay(List.of(new Row("ann", 1)), 0, live -> completedFuture(null));
    pass(500);
    node.open();

    assertThat(counted(erasure)).isFalse();
  }

  @Test
  void aSweepThatFailedMayHaveRemovedRows() {
    sweeperFailsOn.add("ann");
    long erasure = authority.fence("ann");
    pass(1000);
    sweeperFailsOn.clear();

    assertThat(counted(erasure)).isFalse();
  }

  @Test
  void aStoreWithNoPurgerSaysSoWhenItIsAsked() {
    authority.directives = Directives.newBuilder().setVersion(1).setPurgeRequests(1).build();
    pass(2000);

    assertThat(authority.receipts)
        .flatExtracting(receipt -> receipt.getObservationsList())
        .extracting(seen -> seen.getPurgeStatus().getError())
        .containsExactly("The store has no way to purge");
  }

  private void stopCleanly() {
    node.stopSweeping();
    pass(100);
  }

  /** Whether the receipt that confirms an erasure says that its count is whole. */
  private boolean counted(long erasure) {
    pass(5000);
    long from =
        authority.receipts.stream()
            .filter(receipt -> Positions.from(receipt.getVerified()).contains(erasure))
            .findFirst()
            .orElseThrow()
            .getCountedFrom();
    return from != 0 && from <= erasure;
  }

  private SweepReport lastReport() {
    return Iterables.getLast(authority.reports);
  }
}
