package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.SweepReport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SagaTest extends Scenario {
  @Test
  void waitsForAWriteAdmittedBeforeTheFence() {
    Batch slow = new Batch(new Row("gone", 1));
    slow.mayLand = new CompletableFuture<>();
    node.gate().write(slow);
    pass(5);
    long erasure = authority.fence("gone");
    pass(2000);
    assertThat(authority.confirmed.contains(erasure)).isFalse();

    slow.mayLand.complete(null);
    pass(10);
    assertThat(authority.confirmed.contains(erasure)).isTrue();
    assertThat(rows).isEmpty();
  }

  @Test
  void aNodeThatTakesWritesSweepsOnItsOwnBeatAndAnIdleOneAtOnce() {
    pass(1000);
    long whileIdle = authority.fence("ann");
    write(new Row("ann", 1));
    pass(20);
    assertThat(authority.confirmed.contains(whileIdle)).isTrue();

    write(new Row("bob", 1));
    long first = authority.fence("bob");
    write(new Row("dee", 1));
    long second = authority.fence("cy");
    write(new Row("dee", 1));
    int callsBefore = sweepCalls;
    pass(20);
    assertThat(authority.confirmed.contains(first)).isFalse();

    pass(100);
    assertThat(authority.confirmed.contains(first)).isTrue();
    assertThat(authority.confirmed.contains(second)).isTrue();
    assertThat(sweepCalls).isEqualTo(callsBefore + 1);
  }

  @Test
  void halfOfASplitSweepsTheOtherHalfsSubjectsWhileItHoldsThem() {
    write(new Row("ann", 1));
    store = new StoreSpec("ledger", StoreKind.KEY_VALUE, 2, null);
    splitting = true;
    assertThat(store.shardMap().shardOf("ann")).isOne();
    startNode();

    long erasure = authority.fence("ann");
    pass(10_000);

    assertThat(authority.confirmed.contains(erasure)).isTrue();
    assertThat(rows).isEmpty();
  }

  @Test
  void aChildServesNothingUntilItHasSweptWhatCompletedWithoutIt() {
    write(new Row("gone", 1));
    sweeperSkips.add("gone");
    authority.exempt = Positions.of(authority.fence("gone"));
    restart();
    pass(1000);
    assertThat(node.condition()).isEqualTo(Condition.QUARANTINED);

    sweeperSkips.clear();
    pass(10_000);
    assertThat(node.condition()).isEqualTo(Condition.SERVING);
    assertThat(rows).isEmpty();
  }

  @Test
  void aSweeperThatLeavesARowIsNeverConfirmed() {
    write(new Row("gone", 1));
    sweeperSkips.add("gone");
    long erasure = authority.fence("gone");
    pass(60_000);

    assertThat(authority.confirmed.contains(erasure)).isFalse();
    assertThat(progress.contains(erasure)).isFalse();
    assertThat(authority.reports)
        .hasSizeBetween(5, 15)
        .allMatch(report -> report.getLastError().contains("verifier found 1"));
  }

  @Test
  void aFailingSubjectHoldsUpNoOtherAndFinishesOnceMended() {
    sweeperFailsOn.add("s7");
    for (int i = 1; i <= 600; i++) {
      authority.fence("s" + i);
    }
    pass(1000);
    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 600).minus(Positions.of(7)));

    sweeperFailsOn.clear();
    pass(5000);
    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 600));
  }

  @Test
  void aStoreThatReturnsToThousandsOfFailedErasuresGetsThemInFewCalls() {
    for (int i = 1; i <= 9000; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
    }
    pass(2000);
    assertThat(node.status().exceptions()).isGreaterThan(8000);
    authority.directives = Directives.newBuilder().setVersion(1).setPaused(true).build();
    pass(30_000);
    sweeperFailsOn.clear();
    sweepCalls = 0;

    authority.directives = Directives.newBuilder().setVersion(2).build();
    pass(5000);

    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 9000));
    assertThat(sweepCalls).isBetween(1, 30);
  }

  /** Nothing lines their back-offs up here, so they fall due a few at a time. */
  @ParameterizedTest
  @ValueSource(ints = {500, 3000, 20_000})
  void soDoesOneWhoseErasuresFailedAtManyTimes(int outageMs) {
    for (int i = 1; i <= 9000; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
      if (i % 60 == 0) {
        write(new Row("live", 1));
      }
    }
    pass(outageMs);
    assertThat(node.status().exceptions()).isGreaterThan(8000);

    sweeperFailsOn.clear();
    sweepCalls = 0;
    pass(30_000);

    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 9000));
    assertThat(sweepCalls).isBetween(1, 30);
  }

  @Test
  void soDoesOneThatReturnsWhileBothLinesAreLong() {
    failedSweepTakes = Duration.ofMillis(1);
    for (int i = 1; i <= 9000; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
      if (i % 250 == 0) {
        write(new Row("live", 1));
        pass(25);
      }
    }
    assertThat(node.status().exceptions()).isGreaterThan(4000);

    sweeperFailsOn.clear();
    sweepCalls = 0;
    pass(30_000);

    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 9000));
    assertThat(sweepCalls).isBetween(1, 60);
  }

  @Test
  void norDoMoreFailingSubjectsThanTheNodeKeepsInMemory() {
    int failing = 100_500;
    for (int i = 1; i <= failing; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
    }
    for (int i = 0; i < 100 && node.status().exceptions() < 100_200; i++) {
      pass(100);
    }
    assertThat(node.status().exceptions()).isGreaterThan(100_000);
    rows.addAll(Collections.nCopies(50_000, new Row("whale", 1)));
    Positions others = Positions.of(authority.fence("small"), authority.fence("whale"));
    pass(1000);
    assertThat(authority.confirmed).isEqualTo(others);

    sweeperFailsOn.clear();
    pass(60_000);
    assertThat(authority.confirmed).isEqualTo(Positions.range(1, failing + 2));
    assertThat(node.status().exceptions()).isZero();
  }

  /** Each call that fails is a round trip to the store, which a new erasure should not wait for. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 8000})
  void aNewErasureDoesNotShareItsPassWithFailingOnes(int failing) {
    for (int i = 1; i <= failing; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
    }
    long healthy = authority.fence("healthy");
    pass(1000);
    assertThat(authority.confirmed.contains(healthy)).isTrue();

    // The first 32 fences come ahead of the rest, and cost 66 calls before the node knows of it.
    assertThat(failedSweepsAtFirstCount).isLessThan(90);
  }

  @Test
  void norDoesAHugeOneWaitForEveryFailingOneBetweenItsChunks() {
    for (int i = 1; i <= 1000; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
    }
    pass(1000);
    authority.directives = Directives.newBuilder().setVersion(1).setPaused(true).build();
    rows.addAll(Collections.nCopies(100_000, new Row("whale", 1)));
    pass(1000);
    long whale = authority.fence("whale");
    pass(30_000);
    failedSweeps = 0;
    failedSweepsAtFirstCount = -1;

    authority.directives = Directives.newBuilder().setVersion(2).build();
    pass(1000);

    assertThat(authority.confirmed).isEqualTo(Positions.of(whale));
    assertThat(failedSweeps).isGreaterThan(1000);
    assertThat(failedSweepsAtFirstCount).isLessThan(300);
  }

  @Test
  void oneOfThousandsThatFailIsRetriedOnTimeSoThatAnAlertIsRaised() {
    failedSweepTakes = Duration.ofMillis(1);
    for (int i = 1; i <= 20_000; i++) {
      sweeperFailsOn.add("s" + i);
      authority.fence("s" + i);
    }
    pass(30_000);

    Multiset<Long> failures = HashMultiset.create();
    authority.reports.forEach(
        report -> failures.add(report.getPosition(), report.getFailedAttempts()));
    assertThat(failures.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0))
        .isGreaterThanOrEqualTo(8);
  }

  @Test
  void aHugeSubjectIsSweptInChunksAndCountedOnce() {
    rows.addAll(Collections.nCopies(50_000, new Row("whale", 1)));
    authority.fence("whale");
    pass(2000);

    assertThat(rows).isEmpty();
    assertThat(authority.reports)
        .filteredOn(SweepReport::hasRowsLeft)
        .extracting(r -> r.getRowsSwept() + r.getRowsLeft())
        .containsOnly(50_000L);
    assertThat(authority.reports).last().returns(50_000L, SweepReport::getRowsSwept);
  }

  @Test
  void restoredDataIsQuarantinedAndTheLateSweepSparesAReopenedSubject() {
    authority.fence("back");
    pass(1000);
    authority.fence("back");
    write(new Row("back", 3));

    rows.add(new Row("back", 1));
    progress = Positions.NONE;
    sweeperSkips.add("back");
    restart();
    pass(1000);
    assertThat(node.condition()).isEqualTo(Condition.QUARANTINED);
    assertThat(node.gate().read(filter -> completedFuture(0))).isCompletedExceptionally();

    sweeperSkips.clear();
    pass(5000);
    assertThat(node.condition()).isEqualTo(Condition.SERVING);
    assertThat(rows).containsExactly(new Row("back", 3));
  }

  @Test
  void aNodeThatWasOnlyDownServesWhileItWorksOffItsBacklog() {
    write(new Row("gone", 1));
    sweeperSkips.add("gone");
    authority.fence("gone");
    restart();
    pass(100);

    assertThat(write(new Row("live", 1)).admitted).hasSize(1);
    assertThat(node.gate().read(filter -> completedFuture(filter.shows("gone", 1))))
        .satisfies(read -> pass(5))
        .isCompletedWithValue(false);
  }

  @Test
  void aRowNewerThanTheTombstoneIsKeptUntilItsDeletionIsOrdered() {
    rows.addAll(List.of(new Row("ann", 1), new Row("ann", 3)));
    long erasure = authority.fence("ann");
    pass(60_000);
    assertThat(rows).containsExactly(new Row("ann", 3));
    assertThat(authority.confirmed.contains(erasure)).isFalse();
    assertThat(authority.reports).last().returns(1L, SweepReport::getNewerRows);

    authority.directives =
        Directives.newBuilder()
            .setVersion(1)
            .setRetries(1)
            .setDeleteNewerRows(Positions.of(erasure).toMessage())
            .build();
    pass(2000);
    assertThat(rows).isEmpty();
    assertThat(authority.confirmed.contains(erasure)).isTrue();
  }

  @Test
  void restoredDataWithANewerRowServesOthersAndKeepsTheRowForAReopening() {
    long erasure = authority.fence("ann");
    pass(1000);
    rows.addAll(List.of(new Row("ann", 1), new Row("ann", 3)));
    progress = Positions.NONE;
    restart();
    pass(1000);
    assertThat(node.condition()).isEqualTo(Condition.SERVING);
    assertThat(authority.receipts)
        .flatMap(Receipt::getObservationsList)
        .anyMatch(Observation::hasStuck);

    authority.fence("ann");
    pass(30_000);
    assertThat(rows).containsExactly(new Row("ann", 3));
    assertThat(progress.contains(erasure)).isTrue();
  }

  @Test
  void anExternalStoreDeletesEveryGeneration() {
    store = new StoreSpec("bank", StoreKind.EXTERNAL, 1, null);
    restart();
    rows.add(new Row("ann", 3));
    long erasure = authority.fence("ann");
    pass(2000);
    assertThat(rows).isEmpty();
    assertThat(authority.confirmed.contains(erasure)).isTrue();
  }
}
