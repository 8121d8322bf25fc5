package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.copy;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static dev.cenotaph.store.TestNode.until;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a primary makes of the folders that it finds. */
class RecoveryTest {
  @TempDir Path dir;
  private TestNode node;

  @BeforeEach
  void create() {
    node = new TestNode(dir, StoreKind.KEY_VALUE);
    node.replicas = List.of();
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void anOldOrEmptyDataFolderRollsForwardWithoutTheErased(StoreKind kind) throws Exception {
    node = new TestNode(dir, kind);
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 10);
    node.close();
    copy(node.layout().data(), dir.resolve("old"));
    node.serve(NO_TRIMMING);
    node.put("bob", 0, 7);
    node.put("ann", 10, 30);
    node.close();
    node.erased.add("bob");

    copy(dir.resolve("old"), node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 30));
    assertThat(node.count("bob")).isZero();
    assertThat(node.store().status().replayedRecords()).isEqualTo(20);
    assertThat(node.store().status().replayRefusedRecords()).isEqualTo(7);
    node.close();

    delete(node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 30));
    assertThat(node.count("bob")).isZero();
  }

  @Test
  void restoreRewindsToTheNewestBackupAndTheLogBringsBackTheRest() throws Exception {
    assertThatThrownBy(() -> Restore.newest(node.config())).hasMessage("main-0 has no backup");
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
    node.put("ann", 5, 10);
    BackupInfo newest = node.store().backup().get();
    node.put("ann", 10, 14);
    node.close();

    assertThat(Restore.newest(node.config())).isEqualTo(newest);
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 14));
    assertThat(node.store().status().replayedRecords()).isEqualTo(4);
  }

  @Test
  void restoreKeepsDataThatTheLogCannotBringBack() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
    node.put("ann", 5, 100);
    node.close();

    Files.move(node.layout().writes(), dir.resolve("kept"));
    assertThatThrownBy(() -> Restore.newest(node.config())).hasMessageContaining("is missing");
    Files.move(dir.resolve("kept"), node.layout().writes());
    TestNode.damage(node.layout().writes(), "0000700007");
    assertThatThrownBy(() -> Restore.newest(node.config()))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("damaged");

    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 100));
  }

  @Test
  void restoreKeepsDataThatADamagedBackupWouldReplace() throws Exception {
    node = new TestNode(dir, StoreKind.BLOB);
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
    node.close();
    // A backup on a disk of its own shares no file with the data.
    copy(node.layout().backups(), dir.resolve("apart"));
    copy(dir.resolve("apart"), node.layout().backups());
    TestNode.damage(node.layout().backups(), "0000300003");

    assertThatThrownBy(() -> Restore.newest(node.config()))
        .hasMessageContainingAll("Nothing was restored", "is damaged");

    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
  }

  @Test
  void theLogStaysBoundedAndAFolderOlderThanItsStartReseeds() throws Exception {
    node.serve(EAGER_TRIMMING);
    node.put("ann", 0, 1);
    node.close();
    copy(node.layout().data(), dir.resolve("old"));
    node.serve(EAGER_TRIMMING);
    for (int rows = 1; rows < 601; rows += 150) {
      node.put("ann", rows, rows + 150);
      node.store().backup().get();
    }
    until(() -> node.store().status().logStartOffset() > 400);
    node.put("ann", 601, 610);
    node.close();
    assertThat(MoreFiles.listFiles(node.layout().backups())).hasSize(2);

    copy(dir.resolve("old"), node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 610));
    node.close();

    // The older of the retained backups can roll forward too.
    delete(node.layout().data());
    delete(MoreFiles.listFiles(node.layout().backups()).stream().max(Path::compareTo).get());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 610));
    node.close();

    delete(node.layout().data());
    delete(node.layout().backups());
    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("no backup covers the gap");
  }

  @Test
  void aGrowingLogIsBackedUpAndTrimmedUnasked() throws Exception {
    node.serve(EAGER_TRIMMING);
    node.put("ann", 0, 300);
    until(() -> node.store().status().logStartOffset() > 0);
    assertThat(MoreFiles.listFiles(node.layout().backups())).isNotEmpty();
  }

  @Test
  void aLogOfLargeValuesIsTrimmedToo() throws Exception {
    node = new TestNode(dir, StoreKind.BLOB);
    node.serve(EAGER_TRIMMING);
    // Their records are so small that one segment has room for them all.
    for (int version = 0; version < 30 && node.store().status().logStartOffset() < 15; version++) {
      node.upload("ann", "scan", "version");
    }
    node.store().backup().get();
    node.store().backup().get();
    until(() -> node.store().status().logStartOffset() >= 15);
  }

  @Test
  void aBackupThatAReplicaIsSlowToFetchDoesNotHoldTheLogBack() throws Exception {
    node.serve(EAGER_TRIMMING);
    node.put("ann", 0, 5);
    node.store().backup().get();
    Runnable unpin = node.pinNewestBackup();
    node.put("ann", 5, 150);
    node.store().backup().get();
    node.store().backup().get();

    until(() -> node.store().status().logStartOffset() > 50);
    unpin.run();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0001200012", "0004900049"})
  void aPurgeGetsPastADamagedSegmentAndNothingIsLost(String damaged) throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 50);
    node.put("bob", 50, 51);
    TestNode.damage(node.layout().writes(), damaged);
    node.erased.add("bob");
    assertThatThrownBy(() -> node.purge(Throttle.NONE)).hasMessageContaining("is damaged");

    until(() -> node.store().status().logStartOffset() > Integer.parseInt(damaged.substring(5)));
    node.purge(Throttle.NONE);
    node.close();
    delete(node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 50));
  }

  @Test
  void aLostLogKeepsTheNodeOutUntilItIsPutBack() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.close();
    Files.move(node.layout().writes(), dir.resolve("kept"));

    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("is missing");
    assertThat(node.write("ann", "k", text("v")).name()).isEqualTo("NOT_PRIMARY");
    assertThatThrownBy(() -> node.keysOf("ann")).hasMessageContaining("may be lost");
    assertThatThrownBy(() -> node.store().backup().get()).hasMessageContaining("not caught up");
    node.close();

    Files.move(dir.resolve("kept"), node.layout().writes());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 5));
    assertThatThrownBy(() -> node.store().acceptLoss(RepairOptions.NONE).get())
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void aLogBehindTheDataKeepsTheNodeOutUntilTheLossIsAccepted() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.close();
    copy(node.layout().writes(), dir.resolve("old"));
    node.serve(NO_TRIMMING);
    node.put("ann", 5, 10);
    node.close();
    copy(dir.resolve("old"), node.layout().writes());

    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("holds records that the log does not");
    node.store().acceptLoss(RepairOptions.NONE).get();
    node.awaitServing();
    node.put("ann", 10, 12);
    node.close();

    delete(node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 12));
  }

  @Test
  void acceptingADamagedLogKeepsEveryOtherFrame() throws Exception {
    meetDamageAtRow41();
    RepairReport report = node.repair(RepairOptions.NONE);

    assertThat(report.fromLog()).containsExactly(new RepairReport.Stretch(42, 100));
    assertThat(node.keysOf("ann"))
        .containsExactlyElementsOf(Iterables.concat(keys(0, 41), keys(42, 100)));
  }

  @Test
  void damageInTheLastSegmentCostsNothingIfABackupReachesPastIt() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 7);
    node.store().backup().get();
    node.put("ann", 7, 9);
    node.close();
    delete(node.layout().data());
    TestNode.damage(node.layout().writes(), "0000500005");

    node.repair(RepairOptions.NONE);

    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 9));
  }

  @Test
  void aRepairFindsTheFramesBehindALostHeader() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 9);
    node.close();
    delete(node.layout().data());
    for (Path file : FileTrees.walk(node.layout().writes())) {
      String bytes = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
      int value = bytes.indexOf("00005".repeat(100));
      if (value >= 0) {
        int header = bytes.lastIndexOf("\u00f7\u00a3\u00e0", value);
        String zeros = "\0".repeat(value - header);
        Files.writeString(
            file, bytes.substring(0, header) + zeros + bytes.substring(value), ISO_8859_1);
      }
    }

    node.repair(RepairOptions.NONE);

    assertThat(node.keysOf("ann"))
        .containsExactlyElementsOf(Iterables.concat(keys(0, 5), keys(6, 9)));
  }

  @Test
  void aGoodCopyOfADamagedLogBringsEverythingBack() throws Exception {
    meetDamageAtRow41();
    node.close();
    copy(dir.resolve("good"), node.layout().writes());
    node.serve(NO_TRIMMING);
    assertThat(node.keysOf("ann")).isEqualTo(keys(0, 100));
  }

  private void meetDamageAtRow41() throws Exception {
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 100);
    node.close();
    copy(node.layout().writes(), dir.resolve("good"));
    delete(node.layout().data());
    TestNode.damage(node.layout().writes(), "0004100041");
    node.start(NO_TRIMMING);
    assertThat(node.awaitLoss()).contains("is damaged at byte");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aNodeThatHasLostEveryFolderDoesNotPassForNew(StoreKind kind) throws Exception {
    node = new TestNode(dir, kind);
    node.replicas = List.of();
    node.serve(NO_TRIMMING);
    node.put("ann", 0, 5);
    node.close();
    delete(dir.resolve("main-0"));

    for (int start = 0; start < 2; start++) {
      node.close();
      node.start(NO_TRIMMING);
      assertThat(node.awaitLoss()).contains("has run before");
    }
    node.store().acceptLoss(RepairOptions.NONE).get();
    node.awaitServing();
    node.put("ann", 5, 7);
    assertThat(node.keysOf("ann")).isEqualTo(keys(5, 7));
  }
}
