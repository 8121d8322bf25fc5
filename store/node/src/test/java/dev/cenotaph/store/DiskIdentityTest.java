package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.copy;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.data.FolderOwner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.Assertions;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary serves only on the log that the authority last heard of. */
class DiskIdentityTest {
  @TempDir Path dir;
  private TestNode node;

  @BeforeEach
  void start() throws Exception {
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    node.replicas = List.of();
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsWithoutTheAuthorityDoNotHideAWipedDisk(boolean markedBefore) throws Exception {
    node.loseDisk();
    if (!markedBefore) {
      node.record.log = Optional.empty();
    }
    node.record.reachable = false;
    for (int start = 0; start < 4; start++) {
      node.start(NO_TRIMMING);
      until(() -> StoreStatus.AWAITING_AUTHORITY.equals(node.store().status().notServing()));
      node.close();
    }
    node.record.reachable = true;

    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("has run before");
  }

  @Test
  void aDiskFromBeforeTheLastStartStaysOutUntilTheRightOneIsBack() throws Exception {
    node.close();
    copy(node.home(), dir.resolve("old"));
    node.serve(NO_TRIMMING);
    // The start alone is on record, as if the node had died before its next mark.
    node.record.reachable = false;
    node.put("ann", 5, 8);
    node.close();
    node.record.reachable = true;
    copy(node.home(), dir.resolve("right"));

    copy(dir.resolve("old"), node.home());
    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("an older copy");
    node.close();

    copy(dir.resolve("right"), node.home());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 8));
  }

  @Test
  void aCopyOfTheLogTakenWhileItServedDoesNotPassForTheWhole() throws Exception {
    copy(node.layout().writes(), dir.resolve("old"));
    node.put("ann", 5, 8);
    until(() -> node.record.log.orElseThrow().getOffset() == 8);
    node.close();
    delete(node.layout().data());
    copy(dir.resolve("old"), node.layout().writes());

    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("reached offset 8", "ends at 5");
    RepairReport report = node.repair(RepairOptions.NONE);
    assertThat(report.kept().offset()).isEqualTo(5);
    assertThat(report.recordedOffset()).isEqualTo(8);
  }

  @Test
  void aDiskThatIsPutBackToJustAfterTheLastMarkIsNoticed() throws Exception {
    until(() -> node.record.log.orElseThrow().getOffset() == 5);
    node.record.reachable = false;
    copy(node.layout().writes(), dir.resolve("old"));
    node.put("ann", 5, 6);
    node.close();
    delete(node.layout().data());
    copy(dir.resolve("old"), node.layout().writes());
    node.record.reachable = true;
    // The members have lost their marks too, so only the spool knows.
    node.record.committed = List.of();

    node.start(NO_TRIMMING);
    Callable<String> verdict =
        () -> requireNonNullElse(node.store().status().notServing(), "serves");
    until(() -> verdict.call().matches("serves|.*may be lost.*"));

    assertThat(verdict.call()).contains("may be lost", "reached offset 6");
  }

  @Test
  void aWriterThatWasToldMoreRaisesAnAlertThoughTheSpoolWentBackToo() throws Exception {
    LogMark kept = node.store().confirmed();
    LogMark lost = putEverythingBackByOneWrite();
    // The authority has restarted too.
    node.record.committed = List.of();
    node.serve(NO_TRIMMING);
    node.put("bob", 0, 3);
    node.store().recall(kept);
    node.store().recall(node.store().confirmed());
    assertThat(node.alerts()).isEmpty();

    node.store().recall(lost);

    assertThat(node.alerts()).contains("WRITES_LOST", "A writer knows", "offset 6");
  }

  @Test
  void aWriterThatNamesAnOffsetWhichWasNeverGivenPutsNoLossOnRecord() throws Exception {
    LogMark madeUp = node.store().confirmed().toBuilder().setOffset(1000).build();
    node.close();
    node.serve(NO_TRIMMING);
    node.put("ann", 5, 6);
    assertThat(node.record.losses).isEmpty();

    node.store().recall(madeUp);

    // A write is confirmed only once every known loss is on record.
    node.put("ann", 6, 7);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 7));
    KnownBug.expectedToFail("callers-10", () -> assertThat(node.record.losses).isEmpty());
  }

  @Test
  void aHigherMarkInTheSpoolDoesNotHideTheAuthoritysOfAnotherHistory() throws Exception {
    node.close();
    node.record.log = Optional.of(LogMark.newBuilder().setEpochId(77).setOffset(3).build());

    node.start(NO_TRIMMING);

    assertThat(node.awaitLoss()).contains("offset 3", "another log");
  }

  @Test
  void aRepairedLogDoesNotPassForWritesThatTheRealOneTookAfterTheRepair() throws Exception {
    node.store().backup().get();
    node.close();
    delete(node.layout().data());
    delete(node.layout().log());
    node.repair(RepairOptions.NONE);
    node.close();
    node.record.log = Optional.of(LogMark.newBuilder().setEpochId(77).setOffset(25).build());

    node.start(NO_TRIMMING);

    assertThat(node.awaitLoss()).contains("offset 25");
  }

  @Test
  void aLossThatWasAcceptedRaisesNoAlert() throws Exception {
    node.store().backup().get();
    node.put("ann", 5, 6);
    LogMark lost = node.store().confirmed();
    node.close();
    delete(node.layout().data());
    delete(node.layout().log());
    node.repair(RepairOptions.NONE);
    node.put("bob", 0, 1);

    node.store().recall(lost);

    assertThat(node.alerts()).isEmpty();
  }

  @Test
  void theMembersKeepACopyOutWhoseSpoolWentBackWithItsLog() throws Exception {
    putEverythingBackByOneWrite();

    node.start(NO_TRIMMING);

    assertThat(node.awaitLoss()).contains("reached offset 6");
    assertThat(node.repair(RepairOptions.NONE).recordedOffset()).isEqualTo(6);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void nothingIsServedBeforeTheComparison() throws Exception {
    putEverythingBackByOneWrite();
    node.record.marksGathered = new CompletableFuture<>();
    node.start(NO_TRIMMING);

    until(() -> StoreStatus.AWAITING_AUTHORITY.equals(node.store().status().notServing()));
    Awaitility.await().during(Duration.ofMillis(300)).until(() -> !node.leads());
    node.record.marksGathered.complete(null);

    node.awaitLoss();
  }

  @Test
  void noWriteIsConfirmedBeforeTheAlertOfAFearedLossIsCommitted() throws Exception {
    LogMark feared = putEverythingBackByOneWrite().toBuilder().setOffset(5).setWritten(6).build();
    node.record.committed = List.of(feared);
    node.record.lossReported = new CompletableFuture<>();
    node.serve(NO_TRIMMING);

    var write =
        CompletableFuture.runAsync(
            () -> Assertions.assertThatNoException().isThrownBy(() -> node.put("bob", 0, 1)));
    until(() -> node.store().confirmed().getEpochId() != feared.getEpochId());
    Awaitility.await()
        .during(Duration.ofMillis(300))
        .until(() -> !write.isDone() && node.record.committed.equals(List.of(feared)));
    node.record.lossReported.complete(null);

    write.get();
    assertThat(node.record.losses).containsExactly(Map.entry(feared, false));
  }

  @Test
  void aMemberThatAnswersOnlyAfterAnotherStartStillStopsTheShardUntilARepair() throws Exception {
    LogMark lost = putEverythingBackByOneWrite();
    node.record.committed = List.of();
    node.serve(NO_TRIMMING);
    node.put("bob", 0, 3);
    node.close();
    node.serve(NO_TRIMMING);
    node.put("bob", 3, 4);
    assertThat(node.alerts()).isEmpty();

    node.record.ofLateMember = List.of(lost);

    until(() -> !node.record.losses.isEmpty());
    assertThat(node.alerts()).contains("WRITES_LOST", "The authority knows", "offset 6");
    assertThat(node.record.losses).containsExactly(Map.entry(lost, true));
    assertThat(node.leads()).isFalse();
    node.record.ofLateMember = List.of();
    node.close();
    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("offset 6");
    node.repair(RepairOptions.NONE);
    assertThat(node.keysOf("bob")).isEqualTo(keys(0, 4));
    assertThat(node.alerts()).isEmpty();
  }

  @Test
  void aWriteThatTheAuthorityNeverHearsOfIsNotConfirmed() {
    node.record.commitsHeard = CompletableFuture::new;

    assertThatThrownBy(() -> node.put("ann", 5, 6)).hasMessageContaining("OUTCOME_UNKNOWN");
  }

  @Test
  void aRepairReportsWhatOnlyTheMembersRememberEvenAfterTwoStarts() throws Exception {
    putEverythingBackByOneWrite();
    node.record.log = Optional.of(LogMark.newBuilder().setEpochId(77).setOffset(3).build());
    node.start(NO_TRIMMING);
    node.awaitLoss();
    node.close();

    assertThat(node.repair(RepairOptions.NONE).recordedOffset()).isEqualTo(6);
  }

  /** Returns what the writer of that write was told. */
  private LogMark putEverythingBackByOneWrite() throws Exception {
    until(() -> node.record.log.orElseThrow().getOffset() == 5);
    node.record.reachable = false;
    node.snapshot(dir.resolve("old"));
    node.put("ann", 5, 6);
    LogMark told = node.store().confirmed();
    node.putBack(dir.resolve("old"));
    node.record.reachable = true;
    return told;
  }

  @Test
  void theRightLogCanBePutBackAfterAStartOnAWipedDisk() throws Exception {
    node.close();
    copy(node.layout().writes(), dir.resolve("right"));
    node.loseDisk();
    node.start(NO_TRIMMING);
    node.awaitLoss();
    node.close();

    copy(dir.resolve("right"), node.layout().writes());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aFolderFromBeforeMarksIsAdoptedAndGuardedFromThenOn() throws Exception {
    node.close();
    for (Path folder : List.of(node.layout().data(), node.layout().writes())) {
      Files.delete(folder.resolve("lineage.json"));
    }
    copy(node.home(), dir.resolve("old"));
    node.record.log = Optional.empty();

    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
    node.close();
    copy(dir.resolve("old"), node.home());
    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("an older copy");
  }

  @Test
  void aRepairedLogNeedsNoSecondRepairIfTheAuthorityForgetsTheFirst() throws Exception {
    node.loseDisk();
    var recorded = node.record.log;
    node.repair(RepairOptions.NONE);
    node.put("bob", 0, 2);
    node.close();
    node.record.log = recorded;

    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("bob")).isEqualTo(keys(0, 2));
  }

  @Test
  void anotherShardsNodeCannotStartOnTheFolders() {
    var other = new Identity("test", new StoreSpec("main", StoreKind.KEY_VALUE, 2, null), 1);

    assertThatThrownBy(() -> FolderOwner.claim(node.layout(), other))
        .hasMessageContaining("belongs to shard 0 of main, so main-1 cannot start on it");
  }
}
