package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.store.data.DataFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repair keeps the writes of a sound log that no longer reaches back to the copy's files. */
class LogRemainsTest {
  @TempDir Path dir;
  private TestNode node;
  private int logStart;

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aCopyWithNothingElseKeepsThemButNoErasedRow(StoreKind kind) throws Exception {
    loseAllButTheLog(kind, 0);
    node.erased.add("gone");

    RepairReport report = node.repair(new RepairOptions(null, List.of("copy-0")));

    assertThat(node.keysOf("ann")).isEqualTo(keys(logStart, 110));
    assertThat(node.count("gone")).isZero();
    assertThat(node.record.auditedReplays).containsExactly("gone");
    assertThat(report.fromLog()).containsExactly(new RepairReport.Stretch(logStart, 111));
    if (kind == StoreKind.QUEUE) {
      var jobs = node.store().take(1000, Duration.ofHours(1), Duration.ZERO, () -> true).get();
      assertThat(node.store().ack(jobs.stream().map(StoredRow::offset).toList()).get()).isEmpty();
      assertThat(node.count("ann")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aLaterRemovalOfARowInADamagedFrameHarmsNoOther(StoreKind kind) throws Exception {
    node = new TestNode(dir, kind);
    node.replicas = List.of();
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 6);
    if (kind == StoreKind.QUEUE) {
      var jobs = node.store().take(3, Duration.ofHours(1), Duration.ZERO, () -> true).get();
      node.store().ack(jobs.stream().map(StoredRow::offset).toList()).get();
    } else {
      for (String key : keys(0, 3)) {
        node.write("ann", key, null);
      }
    }
    node.put("ann", 6, 9);
    node.close();
    TestNode.delete(node.layout().data());
    TestNode.damage(node.layout().writes(), "0000100001");

    node.repair(RepairOptions.NONE);

    assertThat(node.keysOf("ann")).isEqualTo(keys(3, 9));
    assertThat(node.count("ann")).isEqualTo(6);
  }

  @Test
  void nothingIsLostIfAReplicaReachesIntoTheLog() throws Exception {
    try (TestNode replica = loseAllButTheLog(StoreKind.APPEND_LOG, 100)) {
      replica.start(NO_TRIMMING);

      node.repair(RepairOptions.NONE);

      assertThat(node.keysOf("ann")).isEqualTo(keys(0, 110));
      replica.awaitCaughtUpWith(node);
      assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 110));
    }
  }

  @Test
  void aReplicaThatReturnsWithTheGapsWritesKeepsThem() throws Exception {
    try (TestNode replica = loseAllButTheLog(StoreKind.KEY_VALUE, 5)) {
      node.repair(new RepairOptions(null, List.of("copy-0")));

      replica.start(NO_TRIMMING);

      until(() -> String.valueOf(replica.store().status().notServing()).contains("holds records"));
      assertThat(replica.store().status().appliedOffset()).isEqualTo(5);
    }
  }

  @Test
  void theLogIsAddedOnlyWithTheFencesOfAllThatTheSourceHasSwept() throws Exception {
    try (TestNode replica = loseAllButTheLog(StoreKind.KEY_VALUE, 100)) {
      node.erased.add("gone");
      Path rows = new DataFolder(replica.layout().data()).current();
      try (var fences = new FenceLog(new FolderDisk(dir.resolve("fences")), "test");
          var engine = JournaledEngine.open(rows, Engines.of(StoreKind.KEY_VALUE))) {
        fences.append(List.of(Fence.newBuilder().setSubject("gone").setGeneration(2).build()));
        engine.commit(HistoryTag.tagged(Positions.of(1, (1L << 60) + 7), fences));
      }
      replica.start(NO_TRIMMING);
      node.record.withheldFences = 1;
      assertThatThrownBy(() -> node.repair(RepairOptions.NONE))
          .hasMessageContaining("lacks erasures");

      node.record.withheldFences = 0;
      node.repair(RepairOptions.NONE);

      assertThat(node.count("ann")).isEqualTo(110);
    }
  }

  @Test
  void aLogWithWritesThatNoRepairCanReadOutlivesPurgesAndIsListedUntilItIsTakenAway()
      throws Exception {
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    node.replicas = List.of();
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 3);
    node.close();
    TestNode.delete(node.layout().data());
    TestNode.damage(node.layout().writes(), "00001".repeat(60));

    Path remains = Path.of(node.repair(RepairOptions.NONE).setAside());
    node.erased.add("gone");
    node.purge(() -> {});
    node.close();
    node.serve(NO_TRIMMING);

    assertThat(LiveFiles.holding(remains, "00001".repeat(40))).isNotEmpty();
    assertThat(listed()).contains(remains.getFileName().toString());
    assertThat(node.store().whyIrreplaceable()).contains(remains.toString());
    TestNode.delete(remains);
    until(() -> !listed().contains(remains.getFileName().toString()));
  }

  @Test
  void aLogOfWhichEveryWriteWasAddedIsDeleted() throws Exception {
    loseAllButTheLog(StoreKind.KEY_VALUE, 0);

    assertThat(node.repair(new RepairOptions(null, List.of("copy-0"))).setAside()).isNull();

    assertThat(node.layout().log().toFile().list()).noneMatch(name -> name.startsWith("lost-"));
  }

  private List<String> listed() throws Exception {
    return node.custody().backups().backups().stream().map(BackupCatalog.Entry::id).toList();
  }

  /** Gives the replica, which has stopped after so many rows. */
  private TestNode loseAllButTheLog(StoreKind kind, int onReplica) throws Exception {
    node = new TestNode(dir, kind);
    node.serve(TestNode.EAGER_TRIMMING);
    TestNode replica = node.replica();
    if (onReplica > 0) {
      node.put("ann", 0, onReplica);
      replica.serve(NO_TRIMMING);
      replica.awaitCaughtUpWith(node);
      replica.close();
    }
    node.put("ann", onReplica, 100);
    node.store().backup().get();
    node.store().backup().get();
    until(() -> node.store().status().logStartOffset() > 5);
    node.close();
    node.serve(NO_TRIMMING);
    node.put("ann", 100, 110);
    node.put("gone", 0, 1);
    logStart = (int) node.store().status().logStartOffset();
    node.close();
    TestNode.delete(node.layout().data());
    TestNode.delete(node.layout().backups());
    return replica;
  }
}
