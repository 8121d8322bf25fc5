package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalRoundsTest extends RoundContract {
  private static final Job.Owner ANN = new Job.Owner("ann", 1);

  @TempDir Path folder;

  @BeforeEach
  void open() throws IOException {
    lake = new TestLake(folder);
  }

  private Twins annErased() {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "ann");
    lake.fence("ann");
    return pay;
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy", "gzip", "lz4_raw"})
  void eachCodecIsRewritten(String codec) throws Exception {
    Twins pay = new Twins(lake, "pay", Map.of("write.parquet.compression-codec", codec));
    pay.append("ann", "bo", "cy", "ann");
    lake.fence("ann");

    pay.assertClean(lake.hub().round());
  }

  @Test
  void aReopenedSubjectKeepsOnlyTheRowsOfTheNewGeneration() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "ann@1", "ann@3", "ann@3", "bo@1", "bo@3");
    // A row with no generation is known to be old only if the table had a round before the erasure.
    lake.hub().round();
    lake.fence("ann", "ann", "bo");

    Job.Report report = lake.hub().round();

    assertThat(report.found()).as("above a tombstone").containsOnlyKeys(new Job.Owner("bo", 3));
    assertThat(pay.subjects()).containsExactly("ann", "ann", "bo");
    pay.assertNoLoss();
  }

  @Test
  void filesFromBeforeChangesOfSchemaAndPartitionsAreRewrittenAsTheyWere() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.both(table -> table.updateSchema().deleteColumn("generation").commit());
    pay.append("ann", "bo", "cy", "di");
    pay.both(table -> table.updateSpec().removeField("day").commit());
    pay.both(
        table ->
            table
                .updateSchema()
                .addColumn("generation", Types.IntegerType.get())
                .addColumn("extra", Types.StringType.get())
                .updateColumn("day", Types.LongType.get())
                .renameColumn("day", "shift")
                .deleteColumn("flag")
                .moveFirst("secret")
                .commit());
    pay.append("ann", "bo");
    pay.both(table -> table.updateSpec().addField(Expressions.bucket("customer", 2)).commit());
    pay.append("ann", "bo", "cy", "di", "ed");
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    pay.assertNoLoss(Expressions.equal("shift", 1));
    pay.assertNoLoss(Expressions.equal("customer", "cy"));
  }

  @Test
  void aNumberCanBeTheSubject() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "di");
    lake.covered.put(pay.name, new LakeSettings.Columns("id", "generation"));
    lake.fence("2", "01");

    pay.assertClean(lake.hub().round());

    assertThat(pay.subjects()).containsExactly("ann", "bo", "di");
  }

  @Test
  void aTableWithNoErasedRowKeepsItsSnapshots() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("bo");
    long first = pay.table().currentSnapshot().snapshotId();
    pay.append("ann", "cy");
    long head = pay.table().currentSnapshot().snapshotId();
    lake.fence("stranger");

    pay.assertClean(lake.hub().round());

    assertThat(pay.table().snapshot(head)).isNotNull();
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(first).build())).hasSize(1);
  }

  @Test
  void rowsThatTheOwnersDeletedAreStillErasedFromOldSnapshots() throws Exception {
    Twins pay = annErased();
    pay.delete("ann");
    pay.compact();

    pay.assertClean(lake.hub().round());

    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void oldSnapshotsHaveTheirTimeAndNothingIsConfirmedMeanwhile() throws Exception {
    Twins pay = annErased();
    long old = pay.table().currentSnapshot().snapshotId();
    lake.keepSnapshotsS = 3600L;

    Job.Report waiting = lake.hub().round();

    assertThat(waiting.clean()).isEqualTo(FencePoint.START);
    assertThat(waiting.waitingFor()).contains("old snapshots of db.pay");
    assertThat(pay.subjects()).containsExactly("bo", "cy");
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(old).build())).hasSize(4);
    lake.keepSnapshotsS = 0L;
    pay.assertClean(lake.hub().turn());
  }

  @Test
  void aRollbackDuringTheWaitIsCounted() throws Exception {
    Twins pay = annErased();
    long old = pay.table().currentSnapshot().snapshotId();
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    pay.table().manageSnapshots().rollbackTo(old).commit();
    lake.keepSnapshotsS = 0L;
    TestHub hub = lake.hub();

    assertThat(hub.turn().found()).containsEntry(ANN, 2L);
    pay.assertNoLoss();
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tag", "branch"})
  void aReferenceKeepsItsRowsAndHoldsUpOnlyTheirErasures(String kind) throws Exception {
    Twins pay = annErased();
    long old = pay.table().currentSnapshot().snapshotId();
    var refs = pay.table().manageSnapshots();
    (kind.equals("tag") ? refs.createTag("audit", old) : refs.createBranch("audit", old)).commit();
    pay.append("di");
    lake.fence("di");
    TestHub hub = lake.hub();

    Job.Report held = hub.round();

    assertThat(held.found()).isEqualTo(Map.of(ANN, 2L));
    assertThat(held.waitingFor()).contains("the " + kind + " audit");
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(old).build())).hasSize(4);
    refs = pay.table().manageSnapshots();
    (kind.equals("tag") ? refs.removeTag("audit") : refs.removeBranch("audit")).commit();
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aWriteThatIsStagedForAnAuditIsNotLost() throws Exception {
    Twins pay = annErased();
    List<Record> rows = pay.rows("di", "ed");
    Twins.appending(pay.table(), rows).set("wap.id", "job-7").stageOnly().commit();
    long staged = com.google.common.collect.Iterables.getLast(pay.table().snapshots()).snapshotId();
    TestHub hub = lake.hub();

    assertThat(hub.round().waitingFor()).contains("unpublished snapshot " + staged);

    pay.table().manageSnapshots().cherrypick(staged).commit();
    Twins.appending(pay.twin(), rows).commit();
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  /** Files may be copied back into an empty folder, or over those that are there. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreOfCatalogAndFilesIsReportedAndCleanedUnasked(boolean emptied) throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo");
    TestHub hub = lake.hub();
    hub.round();
    var pointers = Map.copyOf(lake.catalog.pointers);
    Map<Path, byte[]> backup = new java.util.HashMap<>();
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        backup.put(file, Files.readAllBytes(file));
      }
    }
    lake.fence("ann");
    pay.assertClean(hub.round());

    lake.catalog.pointers.putAll(pointers);
    assertThat(hub.turn().faults()).singleElement().asString().contains("is missing");
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(one -> emptied && Files.isRegularFile(one)).toList()) {
        Files.delete(file);
      }
    }
    for (var file : backup.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    TestHub restarted = lake.hub();
    Job.Report report = restarted.turn();

    assertThat(restarted.everFound).as("reported before they were removed").containsExactly(ANN);
    assertThat(pay.subjects()).containsExactly("bo");
    if (!emptied) {
      assertThat(report.clean()).isEqualTo(FencePoint.START);
      pay.giveUpAsAdvised(report);
      report = restarted.round();
    }
    pay.assertClean(report);
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aSealOfAnotherHistoryIsNoProgress() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo");
    lake.fence("stranger");
    lake.hub().round();
    lake.log.set(0, "ann");
    lake.confirmed.set(0);

    pay.assertClean(lake.hub().turn());
  }

  /** Some catalogs answer 400, which no writer retries, if only the sequence number is stale. */
  @Test
  void aWriterThatLosesToAnyCommitOfARoundMeetsAnOrdinaryConflict() throws Exception {
    Twins pay = annErased();
    List<Long> heads = new CopyOnWriteArrayList<>();
    lake.catalog.meddler =
        (commit, handler) -> {
          if (commit) {
            heads.add(pay.table().currentSnapshot().snapshotId());
          }
          return handler.call();
        };

    pay.assertClean(lake.hub().round());

    heads.add(pay.table().currentSnapshot().snapshotId());
    assertThat(heads).hasSizeGreaterThan(4).doesNotHaveDuplicates();
  }

  @Test
  void aRequestForARoundOutlivesItsHub() throws Exception {
    Twins pay = annErased();
    pay.assertClean(lake.hub().round());
    lake.fence("bo");
    assertThat(lake.hub().turn().clean().position()).as("no round is due").isEqualTo(1);

    lake.asked.incrementAndGet();

    pay.assertClean(lake.hub().turn());
  }

  @Test
  void aPausedStoreIsLeftAsItIs() throws Exception {
    Twins pay = annErased();
    List<String> before = pay.files();
    TestHub hub = lake.hub();
    hub.paused = true;

    assertThat(hub.round().clean()).isEqualTo(FencePoint.START);
    assertThat(pay.files()).isEqualTo(before);
    hub.paused = false;
    pay.assertClean(hub.turn());
  }

  @Test
  void anEmptyTableIsCleanAndStillTakesItsFirstRows() throws Exception {
    Twins pay = new Twins(lake, "pay");
    lake.fence("ann");
    TestHub hub = lake.hub();
    pay.assertClean(hub.round());

    pay.append("bo", "ann");

    assertThat(hub.turn().found()).containsOnlyKeys(ANN);
    pay.assertClean(hub.round());
  }

  @Test
  void theOwnersExpiryLeavesTheSeal() throws Exception {
    Twins pay = annErased();
    lake.hub().round();
    Table table = pay.table();
    table.updateProperties().set("history.expire.max-ref-age-ms", "1").commit();

    table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThat(pay.table().refs()).containsKey(Seal.BRANCH);
    pay.assertClean(lake.hub().turn());
  }

  @Test
  void copiesHaveTheRightsOfTheTablesFolder() throws Exception {
    Twins pay = annErased();
    Files.setPosixFilePermissions(
        folder.resolve("pay/data"), PosixFilePermissions.fromString("rwxrwx---"));

    pay.assertClean(lake.hub().round());

    try (var files = Files.walk(folder.resolve("pay/data/cenotaph-" + pay.table().uuid()))) {
      assertThat(
              files
                  .map(file -> dev.cenotaph.core.Io.call(() -> Files.getPosixFilePermissions(file)))
                  .map(PosixFilePermissions::toString))
          .containsOnly("rwxrwx---", "rw-rw----");
    }
  }
}
