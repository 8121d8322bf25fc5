package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a table's owners do around a round must neither lose live rows nor hide erased ones. */
class OwnersChangesTest {
  @TempDir Path folder;
  private TestLake lake;
  private Twins pay;

  @BeforeEach
  void open() throws IOException {
    lake = new TestLake(folder);
    pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "di");
  }

  @AfterEach
  void close() throws IOException {
    lake.close();
  }

  private long stage(String owner) {
    Twins.appending(pay.table(), pay.rows(owner)).set("wap.id", "job-7").stageOnly().commit();
    return Iterables.getLast(pay.table().snapshots()).snapshotId();
  }

  private void assertARoundKeeps(long staged, String owner) throws Exception {
    lake.fence("ann");

    assertThat(lake.hub().round().waitingFor()).contains("unpublished snapshot " + staged);

    assertThat(pay.table().snapshot(staged)).isNotNull();
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(staged).build()))
        .anyMatch(row -> owner.equals(row.getField("customer")));
  }

  @Test
  void publishingOneWriteLeavesAnotherOfTheSameJobStaged() throws Exception {
    long first = stage("ed");
    long second = stage("fay");
    pay.append("gus");
    pay.table().manageSnapshots().cherrypick(first).commit();

    assertARoundKeeps(second, "fay");
  }

  @Test
  void aWriteWhosePublicationWasRolledBackIsStagedAgain() throws Exception {
    long staged = stage("ed");
    pay.append("gus");
    long head = pay.table().currentSnapshot().snapshotId();
    pay.table().manageSnapshots().cherrypick(staged).commit();
    pay.table().manageSnapshots().rollbackTo(head).commit();

    assertARoundKeeps(staged, "ed");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aReopenedSubjectsRowsOutliveAColumnThatWasReplacedBeforeTheFirstRound(
      boolean schemasExpired, boolean compacted) throws Exception {
    pay.append("ed@3", "fay@3", "gus");
    pay.table().updateSchema().renameColumn("generation", "former").commit();
    pay.table().updateSchema().addColumn("generation", Types.LongType.get()).commit();
    pay.append("hal");
    if (compacted) {
      pay.compact();
    }
    if (schemasExpired) {
      pay.table()
          .expireSnapshots()
          .expireOlderThan(Long.MAX_VALUE)
          .cleanExpiredMetadata(true)
          .commit();
      assertThat(pay.table().schemas()).hasSize(1);
    }
    lake.fence("ann", "ed", "ed", "fay", "fay", "fay");

    for (int round = 0; round < 2; round++) {
      Job.Report report = lake.hub().round();

      assertThat(pay.subjects()).containsExactly("bo", "cy", "di", "ed", "gus", "hal");
      assertThat(report.found()).containsOnlyKeys(new Job.Owner("ed", 1));
      assertThat(report.waitingFor()).contains("db.pay", "no generation", "Fill it in");
    }

    // The owners take the first column back, which makes the table its twin's equal again.
    pay.table().updateSchema().deleteColumn("generation").commit();
    pay.table().updateSchema().renameColumn("former", "generation").commit();
    pay.table().manageSnapshots().removeBranch(Seal.BRANCH).commit();
    pay.append("ivy");
    pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    pay.assertClean(lake.hub().round());
  }

  @Test
  void aTurnOnAnOlderCatalogLeavesTheNewerOneWhole() throws Exception {
    lake.fence("stranger");
    lake.hub().round();
    var older = Map.copyOf(lake.catalog.pointers);
    lake.fence("ann");
    lake.keepSnapshotsS = 3600L;
    TestHub hub = lake.hub();
    hub.round();
    var newer = Map.copyOf(lake.catalog.pointers);

    lake.catalog.pointers.putAll(older);
    hub.turn();
    lake.catalog.pointers.putAll(newer);

    pay.assertNoLoss();
    lake.keepSnapshotsS = 0L;
    pay.assertClean(lake.hub().turn());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  /** The newer state may be one that no hub has seen, or one in the middle of a round. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoundOnAnOlderCatalogDeletesNothingThatTheNewerOneNeeds(boolean inARound) throws Exception {
    // Each state then names only the two before it.
    pay.table().updateProperties().set("write.metadata.previous-versions-max", "2").commit();
    var older = Map.copyOf(lake.catalog.pointers);
    pay.append("ed", "fay");
    lake.fence("ann");
    if (inARound) {
      lake.keepSnapshotsS = 3600L;
      lake.hub().round();
      lake.keepSnapshotsS = 0L;
    }
    long newest = pay.table().currentSnapshot().snapshotId();
    var newer = Map.copyOf(lake.catalog.pointers);

    lake.catalog.pointers.putAll(older);
    lake.fence("bo");
    Job.Report onOlder = lake.hub().round();
    lake.catalog.pointers.putAll(newer);

    assertThat(pay.table().currentSnapshot().snapshotId()).isEqualTo(newest);
    pay.assertNoLoss();
    assertThat(onOlder.clean()).isEqualTo(FencePoint.START);

    // Now the trial is the other state, and the owners give it up.
    pay.giveUpAsAdvised(lake.hub().round());
    pay.assertClean(lake.hub().round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aRestoreThatIsToStayGoesOnOnceTheOwnersSaySoAndTheNextIsAskedAboutAgain() throws Exception {
    for (String subject : List.of("ann", "bo")) {
      var older = Map.copyOf(lake.catalog.pointers);
      pay.append("ed");
      lake.catalog.pointers.putAll(older);
      lake.fence(subject);

      pay.giveUpAsAdvised(lake.hub().round());

      pay.assertClean(lake.hub().round());
      assertThat(pay.filesWith(subject)).isEmpty();
    }
  }

  @Test
  void aCommitThatLostARaceAndWasRetriedHoldsNothingUp() throws Exception {
    var rows = pay.rows("ed");
    var append = Twins.appending(pay.table(), rows);
    TableOperations catalog = ((HasTableOperations) pay.table()).operations();
    // The catalog writes the commit's file, and then finds that another has won.
    TableMetadata lost =
        TableMetadata.buildFrom(catalog.current())
            .setBranchSnapshot(append.apply(), "main")
            .build();
    TableMetadataParser.write(
        lost, lake.io.newOutputFile(catalog.metadataFileLocation("00002-lost.metadata.json")));
    pay.append("fay");
    append.commit();
    Twins.appending(pay.twin(), rows).commit();
    lake.fence("ann");

    pay.assertClean(lake.hub().round());
  }

  @Test
  void filesGoAlthoughTheOwnersExpiredTheirSnapshotsDuringTheWait() throws Exception {
    lake.fence("stranger");
    lake.hub().round();
    lake.fence("ann");
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    // A hub that takes over meanwhile must not forget them.
    lake.hub().turn();
    pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).cleanExpiredFiles(false).commit();
    lake.keepSnapshotsS = 0L;

    pay.assertClean(lake.hub().turn());

    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void rowsWithNoGenerationGoOnceAnOperatorCallsThemOld() throws Exception {
    pay.append("ann@3");
    lake.fence("ann", "ann");
    TestHub hub = lake.hub();
    assertThat(hub.round().found()).containsOnlyKeys(new Job.Owner("ann", 1));

    lake.calledOld = Set.of("ann");

    pay.assertClean(hub.round());
    assertThat(pay.subjects()).containsExactly("ann", "bo", "cy", "di");
  }

  /** As {@code add_files} does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFileThatAnotherTableImportedStaysUntilThatTableHasItsOwn(boolean gc) throws Exception {
    Twins copy = new Twins(lake, "copy", Map.of("gc.enabled", "" + gc));
    TestHub hub = lake.hub();
    lake.fence("di");
    hub.round();
    var rows = pay.rows("ann", "ed", "fay", "gus");
    var files = Twins.write(pay.table(), rows);
    for (Table table : List.of(pay.table(), copy.table())) {
      var append = table.newAppend();
      files.forEach(append::appendFile);
      append.commit();
    }
    Twins.appending(pay.twin(), rows).commit();
    Twins.appending(copy.twin(), rows).commit();
    lake.fence("ann");

    Job.Report report = hub.round();

    copy.assertNoLoss();
    assertThat(report.faults()).last().asString().contains("db.pay", "db.copy");
    copy.compact();
    copy.table().updateProperties().remove("gc.enabled").commit();
    copy.table()
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .cleanExpiredFiles(false)
        .commit();
    report = hub.round();
    copy.assertClean(report);
    pay.assertClean(report);
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  private Table importInto(TestCatalog catalog, String name) {
    Table copy = catalog.createTable(TableIdentifier.parse(name), Twins.SCHEMA, pay.table().spec());
    var append = copy.newAppend();
    Twins.all(pay.table().newScan().planFiles()).forEach(task -> append.appendFile(task.file()));
    append.commit();
    return copy;
  }

  @ParameterizedTest
  @CsvSource({"db.copy, false", "other.deep.copy, false", "db.second, true"})
  void aTableOutsideTheSettingsKeepsTheFilesThatItImported(String name, boolean registered)
      throws Exception {
    TableIdentifier id = TableIdentifier.parse(name);
    Table copy =
        registered
            ? lake.catalog.registerTable(
                id, lake.catalog.pointers.get(TableIdentifier.parse(pay.name)))
            : importInto(lake.catalog, name);
    lake.fence("ann");
    TestHub hub = lake.hub();

    Job.Report report = hub.round();

    assertThat(Twins.all(IcebergGenerics.read(copy).build())).hasSize(4);
    assertThat(report.faults()).singleElement().asString().contains(name + " has imported");
    assertThat(report.clean()).isEqualTo(FencePoint.START);
    lake.catalog.dropTable(id, false);
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"db.x, db.far", "*"})
  void tablesThatCannotBeReadKeepTheFilesUntilTheOwnersAnswerForThem(
      String answer, @TempDir Path far) throws Exception {
    lake.catalog
        .buildTable(TableIdentifier.parse("db.far"), Twins.SCHEMA)
        .withLocation("file:" + far)
        .create();
    lake.catalog.lists = !answer.equals("*");
    lake.fence("ann");
    TestHub hub = lake.hub();

    assertThat(hub.round().faults())
        .singleElement()
        .asString()
        .contains(lake.catalog.lists ? "db.far" : "lists its tables", "cenotaph.unshared-with");
    assertThat(pay.filesWith("ann")).isNotEmpty();

    pay.table().updateProperties().set("cenotaph.unshared-with", answer).commit();
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  /** That table loses the files, which is outside the fault model. */
  @Test
  void anImportByAnotherCatalogLeavesTheCoveredTableWholeAndNoErasedRow(@TempDir Path far)
      throws Exception {
    try (TestCatalog other = new TestCatalog("file:" + far, lake.io)) {
      importInto(other, "db.copy");
    }
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aTableOfAnotherCatalogKeepsTheFilesThatItImported(@TempDir Path far) throws Exception {
    try (TestCatalog other = new TestCatalog("file:" + far, lake.io)) {
      var imported = Twins.all(importInto(other, "db.copy").newScan().planFiles());
      lake.fence("ann");

      lake.hub().round();

      KnownBug.expectedToFail(
          "L2",
          () -> assertThat(imported).allMatch(task -> lake.io.newInputFile(task.file()).exists()));
    }
  }

  /** The hub that expires it may stop as its commit lands, and leave the rest to another. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTagThatIsMadeAsItsSnapshotExpiresKeepsItsRows(boolean hubStops) throws Exception {
    long old = pay.table().currentSnapshot().snapshotId();
    lake.fence("ann");
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    lake.keepSnapshotsS = 0L;
    TestHub first = lake.hub();
    lake.catalog.beforeSwap.set(
        () -> {
          pay.table().manageSnapshots().createTag("audit", old).createBranch("fix", old).commit();
          first.open = !hubStops;
        });

    if (hubStops) {
      assertThatThrownBy(first::turn).isInstanceOf(InterruptedException.class);
      assertThat(pay.table().refs()).doesNotContainKey("audit");
      pay.append("ed");
    }
    Job.Report report = (hubStops ? lake.hub() : first).turn();

    for (String ref : List.of("audit", "fix")) {
      assertThat(pay.table().refs()).containsKey(ref);
      long id = pay.table().snapshot(ref).snapshotId();
      assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(id).build()))
          .extracting(row -> row.getField("customer"))
          .containsExactlyInAnyOrder("ann", "bo", "cy", "di");
    }
    assertThat(report.found()).containsOnlyKeys(new Job.Owner("ann", 1));
    pay.assertNoLoss();

    pay.table().manageSnapshots().removeTag("audit").removeBranch("fix").commit();
    // The catalog has kept the file of its own first try at the expiry.
    pay.giveUpAsAdvised(lake.hub().round());
    pay.assertClean(lake.hub().round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }
}
