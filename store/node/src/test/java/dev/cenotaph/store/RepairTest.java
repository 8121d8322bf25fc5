package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.copy;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.log.JsonFiles;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Accepting a loss keeps the best surviving copy, and destroys no other that holds more. */
class RepairTest {
  private static final RepairOptions WITHOUT_FAR = new RepairOptions(null, List.of("far-0"));

  @TempDir Path dir;
  private TestNode primary;
  private TestNode near;
  private TestNode far;

  private void startAll(StoreKind kind) throws Exception {
    primary = new TestNode(dir, kind);
    primary.replicas = List.of("near", "far");
    primary.serve(NO_TRIMMING);
    primary.put("ann", 0, 10);
    near = primary.replica("near");
    far = primary.replica("far");
    near.serve(NO_TRIMMING);
    far.serve(NO_TRIMMING);
  }

  /** Leaves 10 rows on the near replica, which runs, and 15 on the far one, which is down. */
  private void loseThePrimaryWithTheBestCopyDown(StoreKind kind) throws Exception {
    startAll(kind);
    near.close();
    primary.close();
    primary.serve(NO_TRIMMING);
    primary.put("ann", 10, 15);
    far.awaitCaughtUpWith(primary);
    far.close();
    primary.loseDisk();
    near.start(NO_TRIMMING);
  }

  @AfterEach
  void stop() throws Exception {
    near.close();
    far.close();
    primary.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void itStartsFromTheReplicaThatGoesFurthest(StoreKind kind) throws Exception {
    loseThePrimaryWithTheBestCopyDown(kind);
    far.start(NO_TRIMMING);

    RepairReport report = primary.repair(RepairOptions.NONE);

    assertThat(report.kept()).isEqualTo(new RepairReport.Copy("far-0", null, 15));
    assertThat(report.others()).contains(new RepairReport.Copy("near-0", null, 10));
    assertAllHold("ann", keys(0, 15));
    primary.close();
    delete(primary.layout().data());
    primary.serve(NO_TRIMMING);
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  @Test
  void itChangesNothingWhileAReplicaIsSilent() throws Exception {
    loseThePrimaryWithTheBestCopyDown(StoreKind.KEY_VALUE);

    assertThatThrownBy(() -> primary.repair(RepairOptions.NONE))
        .hasCauseInstanceOf(IllegalStateException.class)
        .hasMessageContaining("No answer from far-0,");

    far.start(NO_TRIMMING);
    primary.repair(RepairOptions.NONE);
    assertAllHold("ann", keys(0, 15));
  }

  @Test
  void itWaitsForAReplicaThatOnlyTheAuthorityKnowsOf() throws Exception {
    loseThePrimaryWithTheBestCopyDown(StoreKind.KEY_VALUE);
    primary.replicas = List.of("near");
    StoreShards added =
        StoreShards.newBuilder()
            .setStore("far")
            .setFollows("main")
            .addShards(ShardState.newBuilder().addCopies(CopyPlace.newBuilder().setNode("far-0")))
            .build();
    primary.authority = () -> CompletableFuture.completedFuture(List.of(added));
    primary.start(NO_TRIMMING);

    assertThatThrownBy(() -> primary.repair(RepairOptions.NONE))
        .hasMessageContaining("No answer from far-0,");
  }

  @Test
  void aRestoredReplicaKeepsAndOffersRowsThatItsPrimaryMayLack() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    near.store().backup().get();
    far.store().backup().get();
    primary.put("ann", 10, 15);
    assertAllHold("ann", keys(0, 15));
    near.close();
    far.close();

    Restore.newest(near.config());
    assertThat(near.backups().all()).hasSize(1);
    primary.loseDisk();
    Restore.newest(far.config());
    near.start(NO_TRIMMING);
    far.start(NO_TRIMMING);

    assertThat(primary.repair(RepairOptions.NONE).kept().offset()).isEqualTo(15);
    assertAllHold("ann", keys(0, 15));
  }

  @Test
  void aReplicaThatReturnsWithMoreKeepsItAndIsNotReadyUntilItIsGivenUp() throws Exception {
    loseThePrimaryWithTheBestCopyDown(StoreKind.KEY_VALUE);
    assertThat(primary.repair(WITHOUT_FAR).absent()).containsExactly("far-0");
    primary.put("bob", 0, 3);

    far.start(NO_TRIMMING);
    awaitDiverged(far);
    assertThat(far.store().status().appliedOffset()).isEqualTo(15);
    assertThatThrownBy(() -> near.store().acceptLoss(RepairOptions.NONE).get())
        .hasCauseInstanceOf(IllegalStateException.class);

    Path aside = Path.of(far.store().acceptLoss(RepairOptions.NONE).get().setAside());
    assertAllHold("bob", keys(0, 3));
    assertThat(far.backups().newest()).isEmpty();
    backUpTwice(far);
    assertThat(JournaledEngine.markerOf(aside.resolve("data")).offset()).isEqualTo(15);
  }

  @Test
  void aReplicaThatIsRestoredAndThenLeftOutOfARepairGetsItsRowsBack() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    far.store().backup().get();
    near.close();
    primary.put("ann", 10, 15);
    far.awaitCaughtUpWith(primary);
    far.close();
    primary.loseDisk();
    Restore.newest(far.config());
    Restore.newest(far.config());
    near.start(NO_TRIMMING);
    primary.repair(WITHOUT_FAR);

    far.start(NO_TRIMMING);
    until(() -> far.store().status().appliedOffset() > 10);
    assertThat(far.store().status().appliedOffset()).isEqualTo(15);
    awaitDiverged(far);
    primary.close();
    delete(primary.layout().writes());
    primary.repair(new RepairOptions("far-0", List.of()));
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  @Test
  void aReplicaThatIsRestoredWhileItsPrimaryIsDownFollowsOnceThatHasItsRows() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    far.store().backup().get();
    primary.put("ann", 10, 15);
    far.awaitCaughtUpWith(primary);
    far.close();
    primary.close();
    Restore.newest(far.config());
    primary.serve(NO_TRIMMING);
    primary.put("ann", 15, 20);

    far.start(NO_TRIMMING);

    assertAllHold("ann", keys(0, 20));
    // What the restore set aside would hold up splits and drains.
    until(() -> far.custody().backups().backups().size() == 1);
  }

  @Test
  void backupsOfRowsThatAPrimaryGaveUpStayUntilTheyExpire() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    near.close();
    far.close();
    primary.put("ann", 10, 15);
    Path further = Path.of(primary.store().backup().get().path());
    primary.put("ann", 15, 20);
    primary.close();
    delete(primary.layout().writes());
    near.start(NO_TRIMMING);

    Path aside = Path.of(primary.repair(new RepairOptions("near-0", List.of("far-0"))).setAside());
    primary.close();
    primary.serve(NO_TRIMMING);
    backUpTwice(primary);

    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 10));
    assertThat(JournaledEngine.markerOf(further.resolve("data")).offset()).isEqualTo(15);
    assertThat(JournaledEngine.markerOf(aside.resolve("data")).offset()).isEqualTo(20);
    assertThat(primary.custody().backups().backups()).hasSize(4);

    primary.close();
    var now = new AtomicReference<>(Instant.now());
    var leaping = new Backups(primary.config().cluster().store("main"), primary.layout(), now::get);
    leaping.heardTime(System.currentTimeMillis());
    now.set(Instant.now().plus(Duration.ofDays(1000)));
    leaping.prune();
    assertThat(leaping.all()).map(Backup::folder).contains(further, aside);

    Backups stopped = primary.backups();
    for (Backup backup : stopped.all()) {
      backdate(backup.folder(), "backup.json", "taken_at_ms");
      backdate(backup.folder(), "set-aside", "at_ms");
    }
    Backups expired = primary.backups();
    expired.heardTime(System.currentTimeMillis());
    expired.prune();
    assertThat(expired.all()).map(Backup::folder).containsExactly(stopped.newest().get().folder());
  }

  @Test
  void anExpiredBackupThatIsSetAsideGetsAWholeRetentionWithoutItsErasedRows() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    near.close();
    primary.put("bob", 0, 5);
    BackupInfo old = primary.store().backup().get();
    primary.close();
    backdate(Path.of(old.path()), "backup.json", "taken_at_ms");
    delete(primary.layout().writes());
    delete(primary.layout().data());
    primary.erased.add("bob");
    near.start(NO_TRIMMING);

    primary.repair(new RepairOptions("near-0", List.of("far-0")));
    until(() -> primary.custody().backups().backups().get(0).scrubbedAtMs() > 0);

    var kept = primary.custody().backups().backups().get(0);
    assertThat(kept.takenAtMs()).isOne();
    assertThat(kept.expiresAtMs()).isGreaterThanOrEqualTo(old.expiresAtMs());
    assertThat(kept.purged().contains(1)).isTrue();
  }

  @Test
  void replicasFollowARepairThatWasRepeatedAfterACrash() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    primary.close();
    delete(primary.layout().writes());
    var data = new DataFolder(primary.layout().data());
    var leftByRepair = new AtomicReference<Lineage>();
    primary.onOpen = () -> leftByRepair.set(data.lineage());
    near.close();
    far.close();
    primary.repair(new RepairOptions(null, List.of("near-0", "far-0")));
    // This leaves the folders as a crash does between the repair's backup and its new log.
    primary.close();
    delete(primary.layout().writes());
    data.restore(primary.backups().newest().orElseThrow());
    data.keep(leftByRepair.get());

    near.start(NO_TRIMMING);
    far.start(NO_TRIMMING);
    primary.repair(RepairOptions.NONE);
    primary.put("ann", 10, 12);

    assertAllHold("ann", keys(0, 12));
  }

  @Test
  void aRepairThatWasCutShortDoesNotOutrankAReplicaThatHoldsMore() throws Exception {
    loseThePrimaryWithTheBestCopyDown(StoreKind.KEY_VALUE);
    primary.start(NO_TRIMMING);
    var data = new DataFolder(primary.layout().data());
    var leftByRepair = new AtomicReference<Lineage>();
    primary.onOpen = () -> leftByRepair.compareAndSet(null, data.lineage());
    near.close();
    primary.repair(new RepairOptions(null, List.of("near-0", "far-0")));
    primary.close();
    delete(primary.layout().writes());
    data.restore(primary.backups().newest().orElseThrow());
    data.keep(leftByRepair.get());

    near.start(NO_TRIMMING);
    far.start(NO_TRIMMING);
    assertThat(primary.repair(RepairOptions.NONE).kept().node()).isEqualTo("far-0");
    assertAllHold("ann", keys(0, 15));
  }

  private static void backdate(Path backup, String file, String field) {
    Disk folder = new FolderDisk(backup);
    JsonFiles.read(folder, file, ObjectNode.class)
        .ifPresent(json -> JsonFiles.write(folder, file, json.put(field, 1)));
  }

  private static void backUpTwice(TestNode node) throws Exception {
    node.store().backup().get();
    node.store().backup().get();
  }

  @Test
  void aReplicaLeftBehindOutlastsALaterRepairAndCanBeChosenForOne() throws Exception {
    loseThePrimaryWithTheBestCopyDown(StoreKind.KEY_VALUE);
    primary.repair(WITHOUT_FAR);
    primary.put("bob", 0, 3);
    near.awaitCaughtUpWith(primary);
    primary.loseDisk();
    far.start(NO_TRIMMING);
    assertThat(primary.repair(RepairOptions.NONE).kept().node()).isEqualTo("near-0");
    awaitDiverged(far);

    primary.close();
    delete(primary.layout().writes());
    RepairReport report = primary.repair(new RepairOptions("far-0", List.of()));

    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
    assertThat(report.setAside()).isNotNull();
    far.awaitCaughtUpWith(primary);
    awaitDiverged(near);
    // If it had just seeded itself when its primary went away, it opens only after a silence.
    until(() -> near.condition() == Condition.SERVING);
    assertThat(near.keysOf("bob")).isEqualTo(keys(0, 3));
  }

  @Test
  void aReplicaThatReturnsWithLessSeedsItself() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    far.close();
    primary.close();
    primary.serve(NO_TRIMMING);
    primary.put("ann", 10, 15);
    near.awaitCaughtUpWith(primary);
    primary.loseDisk();
    primary.repair(WITHOUT_FAR);

    far.start(NO_TRIMMING);
    assertAllHold("ann", keys(0, 15));
  }

  @Test
  void eachTotalLossStartsBeyondTheLastAndTheReplicasFollow() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    for (int rows = 10; rows < 16; rows += 2) {
      long end = primary.store().status().durableOffset();
      primary.loseDisk();
      primary.repair(RepairOptions.NONE);
      assertThat(primary.store().status().logStartOffset()).isGreaterThan(end);
      primary.put("ann", rows, rows + 2);
      assertAllHold("ann", keys(0, rows + 2));
    }
  }

  @Test
  void aReplicasBackupCountsWhenItsDataIsGoneToo() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    far.store().backup().get();
    primary.loseDisk();
    near.loseDisk();
    far.close();
    delete(far.layout().data());
    near.start(NO_TRIMMING);
    far.start(NO_TRIMMING);

    primary.repair(RepairOptions.NONE);
    assertAllHold("ann", keys(0, 10));
  }

  @Test
  void itDoesNotThrowAwayASoundLogThatGoesFurtherThanEveryCopy() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    near.close();
    far.close();
    primary.put("ann", 10, 15);
    primary.close();
    try (TestNode stranger = new TestNode(dir.resolve("elsewhere"), StoreKind.KEY_VALUE)) {
      stranger.serve(NO_TRIMMING);
      stranger.put("eve", 0, 2);
      stranger.close();
      copy(stranger.layout().data(), primary.layout().data());
    }

    assertThatThrownBy(() -> primary.repair(new RepairOptions(null, List.of("near-0", "far-0"))))
        .hasMessageContaining("reach offset 15");
    primary.close();
    delete(primary.layout().data());
    primary.serve(NO_TRIMMING);
    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 15));
  }

  private static void awaitDiverged(TestNode replica) {
    until(() -> String.valueOf(replica.store().status().notServing()).contains("holds records"));
  }

  private void assertAllHold(String subject, List<String> expected) throws Exception {
    near.awaitCaughtUpWith(primary);
    far.awaitCaughtUpWith(primary);
    for (TestNode node : List.of(primary, near, far)) {
      assertThat(node.keysOf(subject)).isEqualTo(expected);
    }
  }

  @Test
  void aRepairThatGivesUpNothingSetsNoBackupAside() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    near.close();
    far.close();
    primary.store().backup().get();
    primary.close();
    primary.serve(NO_TRIMMING);
    primary.put("ann", 10, 11);
    primary.store().backup().get();
    primary.close();
    delete(primary.layout().data());
    delete(primary.layout().writes());

    primary.repair(new RepairOptions(null, List.of("near-0", "far-0")));

    primary.close();
    assertThat(primary.backups().all()).isEqualTo(primary.backups().restorable());
  }

  @Test
  void aBackupThatWasSetAsideIsNoSourceHoweverHighItsOffset() throws Exception {
    startAll(StoreKind.KEY_VALUE);
    primary.close();
    try (var empty = JournaledEngine.open(dir.resolve("empty"), Engines.of(StoreKind.KEY_VALUE))) {
      primary.backups().takeAside(empty, new LogMarker(7, WriteLog.OFFSETS_SKIPPED));
    }
    delete(primary.layout().writes());

    primary.repair(RepairOptions.NONE);

    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 10));
  }
}
