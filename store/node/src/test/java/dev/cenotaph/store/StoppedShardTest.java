package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard keeps when more than one of its copies is lost, written off or forgotten. */
class StoppedShardTest {
  @TempDir Path dir;

  private ThreeCopies shard;
  private TestNode first;
  private TestNode second;
  private TestNode third;

  @BeforeEach
  void start() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    first = shard.primary();
    second = shard.followers().get(0);
    third = shard.followers().get(1);
    first.put("ann", 0, 5);
    third.awaitCaughtUpWith(first);
  }

  @AfterEach
  void stop() throws Exception {
    shard.close();
  }

  @Test
  void aSurvivorKeepsItsWholeLogAndOneThatReturnsWithMoreSetsThatAside() throws Exception {
    assertThatThrownBy(() -> acceptLoss(second)).hasMessageContaining("has not stopped");
    stopWithLogUnapplied(third, 5, 10);
    stopWithLogUnapplied(second, 10, 15);
    first.loseDisk();
    shard.start(third, first);
    assertThat(shard.awaitStopped()).contains(first.name(), second.name());

    assertThatThrownBy(() -> acceptLoss(first)).hasMessageContaining(third.name() + " holds more");
    assertThatThrownBy(() -> acceptLoss(third))
        .hasMessageContaining("No answer from " + second.name());
    RepairReport report = acceptLoss(third, second.name());

    assertThat(report.kept().offset()).isEqualTo(10);
    assertThat(report.absent()).containsExactly(second.name());
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 10));
    shard.primary().put("ann", 20, 21);
    shard.start(second);
    shard.awaitInSync(3);
    until(() -> second.count("ann") == 11);
    assertThat(keysSetAside(second)).isEqualTo(keys(0, 15));
  }

  @Test
  void aSurvivorKeepsTheWritesBehindItsDamageAndFetchesThoseBefore() throws Exception {
    stopWithLogUnapplied(third, 5, 8);
    first.put("ann", 8, 12);
    loseThePrimaryAndDamageTheSecondLog();
    shard.start(first, second, third);
    shard.awaitStopped();

    assertThatThrownBy(() -> acceptLoss(third)).hasMessageContaining(second.name() + " holds more");
    acceptLoss(second);

    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 12));
  }

  @Test
  void anOnlySurvivorLosesOnlyItsDamagedFrame() throws Exception {
    first.put("ann", 5, 30);
    loseThePrimaryAndDamageTheSecondLog();
    third.loseDisk();
    shard.start(first, second, third);
    shard.awaitStopped();

    acceptLoss(second);

    assertThat(shard.primary().keysOf("ann"))
        .containsExactlyElementsOf(Iterables.concat(keys(0, 3), keys(4, 30)));
  }

  private void loseThePrimaryAndDamageTheSecondLog() throws Exception {
    second.awaitCaughtUpWith(first);
    shard.close();
    first.loseDisk();
    TestNode.delete(second.layout().data());
    TestNode.damage(second.layout().writes(), "0000300003");
  }

  @Test
  void aRepairBeginsBeyondWhatAnyCopyHasRecorded() throws Exception {
    shard.close();
    first.loseDisk();
    second.loseDisk();
    third.highestRecorded = 3 * WriteLog.OFFSETS_SKIPPED;
    shard.start(first, second, third);
    shard.awaitStopped();

    acceptLoss(third);

    assertThat(third.store().status().durableOffset()).isGreaterThan(third.highestRecorded);
  }

  @Test
  void aRepairWorksWhileTheAuthorityIsDown() throws Exception {
    shard.close();
    first.loseDisk();
    second.loseDisk();
    shard.start(first, second, third);
    shard.awaitStopped();
    third.record.reachable = false;

    Throwable refusal = catchThrowable(() -> acceptLoss(third));

    KnownBug.expectedToFail("brk5-3", () -> assertThat(refusal).isNull());
    assertThat(refusal).hasMessageContaining("The authority has not recorded the loss");
    third.record.reachable = true;
    acceptLoss(third);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aBackupIsAllThatSurvives() throws Exception {
    third.store().backup().get();
    shard.close();
    first.loseDisk();
    second.loseDisk();
    TestNode.delete(third.layout().data());
    TestNode.delete(third.layout().log());
    shard.start(first, second, third);
    shard.awaitStopped();

    assertThatThrownBy(() -> acceptLoss(first)).hasMessageContaining(third.name() + " holds more");
    assertThat(acceptLoss(third).kept().backup()).isNotNull();

    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aCopyThatIsAloneInTheSetAsksTheOthersBeforeItStartsEmpty() throws Exception {
    shard.close();
    first.loseDisk();
    first.record.log = Optional.of(LogMark.newBuilder().setEpochId(1).setOffset(5).build());
    // As it is during a raise, before a new copy has joined.
    shard.authority.edit(
        state -> state.clearInSync().addInSync(CopyProcess.newBuilder().setNode(first.name())));
    shard.start(first, second, third);
    first.awaitLoss();

    assertThatThrownBy(() -> acceptLoss(first)).hasMessageContaining(" holds more");
  }

  @Test
  void aStaleCopyWhoseHistoryIsDamagedIsRebuiltAndDoesNotLead() throws Exception {
    third.close();
    first.put("ann", 5, 10);
    shard.close();
    Path history = third.layout().writes().resolve("history.json");
    Files.writeString(history, Files.readString(history).replace("}]}", "99}]}"));
    assertThatThrownBy(() -> new WriteLog(third.layout().writeLog()).close())
        .isInstanceOf(LogDamagedException.class);

    shard.start(third, first, second);
    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 10));
    assertThat(third.count("ann")).isEqualTo(10);
  }

  @Test
  void twoDisksThatArePutBackTogetherStopTheShard() throws Exception {
    third.close();
    shard.awaitInSync(2);
    shard.close();
    for (TestNode node : List.of(first, second)) {
      TestNode.copy(node.home(), dir.resolve("old-" + node.name()));
    }
    shard.start(first, second);
    TestNode primary = shard.primary();
    primary.put("ann", 5, 10);
    until(() -> primary.record.log.orElseThrow().getOffset() == 10);
    shard.close();
    for (TestNode node : List.of(first, second)) {
      TestNode.copy(dir.resolve("old-" + node.name()), node.home());
    }

    shard.start(first, second, third);
    assertThat(shard.awaitStopped())
        .contains(primary.name() + " had confirmed writes up to offset 10");
    acceptLoss(first);
    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aPrimaryThatStopsCleanlyHasItsLastWriteRecorded() throws Exception {
    until(() -> first.record.log.map(mark -> mark.getOffset() == 5).orElse(false));
    first.put("ann", 5, 6);

    first.close();

    assertThat(first.record.log.orElseThrow().getOffset()).isEqualTo(6);
  }

  @Test
  void aFollowersBackupHoldsEveryWriteThatWasConfirmedBefore() throws Exception {
    for (int rows = 5; rows < 10; rows++) {
      first.put("ann", rows, rows + 1);
      assertThat(third.store().backup().get().offset()).isEqualTo(rows + 1);
    }
  }

  @Test
  void aStoppedShardGivesTheReasonThatHoldsNow() throws Exception {
    third.close();
    shard.awaitInSync(2);
    first.close();
    second.loseDisk();
    shard.start(second, third);
    assertThat(shard.awaitStopped()).contains(first.name() + ", which does not answer");

    shard.start(first);
    until(
        () ->
            shard
                .authority
                .state()
                .getStoppedBecause()
                .contains(first.name() + ", which has restarted"));
  }

  @Test
  void aCountIsRefusedIfItsOwnBarrierTellsOfTheWriteOff() {
    third.record.onBarrier = () -> writeOff(third, true);
    third.onOpen = () -> writeOff(third, false);
    assertThatThrownBy(() -> third.count("ann")).hasMessageContaining("written off");
  }

  @Test
  void twoCopiesThatAreWrittenOffTogetherAreWipedInTurn() throws Exception {
    List<TestNode> both = List.of(second, third);
    both.forEach(node -> node.onOpen = () -> writeOff(node, false));
    shard.authority.edit(
        state ->
            both.forEach(
                node -> state.getCopiesBuilder(shard.nodes.indexOf(node)).setWrittenOff(true)));

    for (TestNode node : both) {
      until(() -> DiskId.of(node.layout()).wipedId() != 0);
    }
    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void aWrittenOffDiskServesNothingAndIsWipedOnlyOnceOthersHoldItsWrites() throws Exception {
    third.loseDisk();
    first.put("ann", 5, 10);
    first.store().backup().get();
    long disk = DiskId.of(first.layout()).id();
    second.loseDisk();
    writeOff(first, true);
    var afterWipe = new CompletableFuture<List<Path>>();
    assertThat(filesWithRows(first)).isNotEmpty();
    first.onOpen =
        () -> {
          afterWipe.complete(Io.call(() -> filesWithRows(first)));
          writeOff(first, false);
        };
    assertThatThrownBy(() -> first.count("ann")).hasMessageContaining("written off");
    assertThat(first.write("ann", "late", text("")).name()).isEqualTo("NOT_PRIMARY");

    shard.start(second, third);

    until(() -> DiskId.of(first.layout()).wipedId() == disk);
    assertThat(afterWipe.get()).isEmpty();
    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 10));
  }

  @Test
  void aWrittenOffDiskKeepsWhatWasGivenUpAndIsThenNotCalledWiped() throws Exception {
    third.close();
    stopWithLogUnapplied(second, 5, 10);
    first.loseDisk();
    writeOff(second, true);
    shard.start(third, first);
    shard.awaitStopped();
    acceptLoss(third, second.name());
    shard.awaitInSync(2);
    long disk = DiskId.of(second.layout()).id();

    shard.start(second);
    second.onOpen = () -> writeOff(second, false);

    shard.awaitInSync(3);
    assertThat(DiskId.of(second.layout()).id()).isNotEqualTo(disk);
    assertThat(DiskId.of(second.layout()).wipedId()).isZero();
    assertThat(keysSetAside(second)).isEqualTo(keys(0, 10));
  }

  @Test
  void aCopyDoesNotServeAloneForAnAuthorityThatHasForgottenTheOthers() throws Exception {
    third.close();
    first.put("ann", 5, 10);
    shard.close();
    shard.authority.edit(
        state -> {
          state.clearEpoch().clearClaimant().clearInSync().clearCopies().setPrimary(third.name());
          state.addInSync(CopyProcess.newBuilder().setNode(third.name()));
          state.addCopies(CopyPlace.newBuilder().setNode(third.name()));
        });

    shard.start(third);

    assertThat(third.store().status().notServing()).contains("it is one of three");
    assertThat(third.write("ann", "late", text("")).name()).isEqualTo("NOT_PRIMARY");
    assertThatThrownBy(() -> third.keysOf("ann")).hasMessageContaining("it is one of three");
    // Raising the store again would have it lead, with the others' writes missing.
    shard.authority.edit(
        state ->
            List.of(first, second).forEach(node -> state.addCopiesBuilder().setNode(node.name())));
    assertThat(third.store().status().notServing()).contains("it is one of three");
  }

  /** Leaves a follower as a crash can, with rows in its log that its data does not have. */
  private void stopWithLogUnapplied(TestNode follower, int from, int to) throws Exception {
    follower.close();
    Path older = dir.resolve("older-" + from);
    TestNode.copy(follower.layout().data(), older);
    shard.start(follower);
    follower.awaitServing();
    shard.awaitInSync(follower.equals(third) ? 3 : 2);
    shard.primary().put("ann", from, to);
    follower.awaitCaughtUpWith(shard.primary());
    follower.close();
    TestNode.copy(older, follower.layout().data());
  }

  private static List<Path> filesWithRows(TestNode node) throws IOException {
    List<Path> files = new ArrayList<>(LiveFiles.holding(node.home(), "00003".repeat(2)));
    LiveFiles.inOnePass(() -> FileTrees.walk(node.home())).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .forEach(files::add);
    return files;
  }

  private void writeOff(TestNode node, boolean off) {
    shard.authority.edit(
        state -> state.getCopiesBuilder(shard.nodes.indexOf(node)).setWrittenOff(off));
  }

  @Test
  void aCopyThatIsAloneInTheSetLeadsAgainOnceItsLossIsAccepted() throws Exception {
    shard.close();
    // A move of an only copy leaves such a set, in an epoch above 0.
    shard.authority.edit(
        state ->
            state
                .setPrimary(first.name())
                .clearInSync()
                .addInSync(CopyProcess.newBuilder().setNode(first.name())));
    second.loseDisk();
    TestNode.delete(first.layout().writes());
    shard.start(first, second);
    first.awaitLoss();

    acceptLoss(first, third.name());

    until(
        () ->
            shard.authority.state().getInSyncCount() == 2
                || !shard.authority.state().getStoppedBecause().isEmpty());
    assertThat(shard.authority.state().getStoppedBecause()).isEmpty();
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 5));
  }

  private static RepairReport acceptLoss(TestNode node, String... without) throws Exception {
    return node.store().acceptLoss(new RepairOptions(null, List.of(without))).get();
  }

  private List<String> keysSetAside(TestNode node) throws Exception {
    node.close();
    Backup aside = node.backups().all().get(0);
    assertThat(node.backups().restorable()).doesNotContain(aside);
    try (var engine = JournaledEngine.open(aside.data(), Engines.of(StoreKind.KEY_VALUE))) {
      return engine.rows().list("ann", "", 100, subject -> 0).rows().stream()
          .map(row -> row.key())
          .toList();
    }
  }
}
