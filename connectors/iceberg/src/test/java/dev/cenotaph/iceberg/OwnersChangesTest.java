package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void aColumnThatWasReplacedBeforeTheFirstRoundIsRefusedUntilItHasANewName() throws Exception {
    pay.append("ann@3");
    pay.table().updateSchema().renameColumn("generation", "former").commit();
    pay.table().updateSchema().addColumn("generation", Types.LongType.get()).commit();
    lake.fence("ann", "ann");

    assertThat(lake.hub().round().faults()).singleElement().asString().contains("replaced by");
    assertThatThrownBy(new Lake(lake.settings())::check).hasMessageContaining("replaced by");

    lake.covered.put(pay.name, new LakeSettings.Columns("customer", "former"));
    assertThat(lake.hub().round().faults()).isEmpty();
    assertThat(pay.subjects()).containsExactly("ann", "bo", "cy", "di");
  }

  @Test
  void aTurnOnAnOlderCatalogLeavesTheNewerOneWhole() throws Exception {
    lake.fence("stranger");
    lake.hub().round();
    var older = Map.copyOf(lake.catalog.pointers);
    lake.fence("ann");
    lake.keepSnapshotsS = 3600;
    TestHub hub = lake.hub();
    hub.round();
    var newer = Map.copyOf(lake.catalog.pointers);

    lake.catalog.pointers.putAll(older);
    hub.turn();
    lake.catalog.pointers.putAll(newer);

    pay.assertNoLoss();
    lake.keepSnapshotsS = 0;
    pay.assertClean(lake.hub().turn());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void filesGoAlthoughTheOwnersExpiredTheirSnapshotsDuringTheWait() throws Exception {
    lake.fence("stranger");
    lake.hub().round();
    lake.fence("ann");
    lake.keepSnapshotsS = 3600;
    lake.hub().round();
    // A hub that takes over meanwhile must not forget them.
    lake.hub().turn();
    pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).cleanExpiredFiles(false).commit();
    lake.keepSnapshotsS = 0;

    pay.assertClean(lake.hub().turn());

    assertThat(pay.filesWith("ann")).isEmpty();
  }
}
