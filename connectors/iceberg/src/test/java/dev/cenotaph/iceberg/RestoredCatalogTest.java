package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.TableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore meets the owners' own expiries, imports and failed commits. */
class RestoredCatalogTest {
  @TempDir Path folder;
  private TestLake lake;
  private Twins pay;

  @BeforeEach
  void open() throws IOException {
    lake = new TestLake(folder);
    pay = new Twins(lake, "pay", Map.of("commit.retry.num-retries", "0"));
    pay.append("ann", "bo", "cy", "di");
    lake.fence("ann");
  }

  @AfterEach
  void close() throws IOException {
    lake.close();
  }

  /** Its last snapshot's list is gone, but not because its writer disowned it. */
  @Test
  void aStateIsKeptAlthoughTheOwnersExpiredABranchThatItShares() throws Exception {
    Twins.appending(pay.table(), pay.rows("ed")).toBranch("audit").commit();
    var older = Map.copyOf(lake.catalog.pointers);
    long head = pay.table().currentSnapshot().snapshotId();
    pay.table().manageSnapshots().createTag("q4", head).commit();
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(older);
    long audit = pay.table().snapshot("audit").snapshotId();
    pay.table().manageSnapshots().removeBranch("audit").commit();
    pay.table().expireSnapshots().expireSnapshotId(audit).commit();

    Job.Report report = lake.hub().round();

    lake.catalog.pointers.putAll(newer);
    pay.assertNoLoss();
    assertThat(report.faults()).singleElement().asString().contains("other state");
  }

  @Test
  void aFailedCommitToABranchHoldsNothingUp() throws Exception {
    lake.catalog.beforeSwap.set(() -> pay.append("fay"));
    assertThatThrownBy(Twins.appending(pay.table(), pay.rows("ed")).toBranch("audit")::commit)
        .isInstanceOf(CommitFailedException.class);

    pay.assertClean(lake.hub().round());
  }

  @Test
  void aRestoreThatUndidAnImportHasAWayOn() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    // A round begins, and so gives that state a seal under which no file is due to go.
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    var imported = pay.table().newAppend();
    Twins.write(pay.twin(), pay.rows("ed")).forEach(imported::appendFile);
    imported.commit();
    lake.catalog.pointers.putAll(older);
    lake.keepSnapshotsS = 0L;

    pay.giveUpAsAdvised(lake.hub().round());

    pay.assertClean(lake.hub().round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void theFaultSaysWhatElseItsAdviceGivesUp() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    List<String> undone = new ArrayList<>();
    for (String owner : List.of("ed", "fay")) {
      pay.append(owner);
      undone.add(TableFiles.nameOf(lake.catalog.pointers.get(TableIdentifier.parse(pay.name))));
      lake.catalog.pointers.putAll(older);
    }

    assertThat(lake.hub().round().faults())
        .singleElement()
        .asString()
        .contains("gives up 1 more")
        .contains(undone);
  }

  /** The newer state has the same seal, and no longer has the snapshot that added the rows. */
  @Test
  void lateRowsAreFoundInAStateThatIsPutBack() throws Exception {
    pay.assertClean(lake.hub().round());
    var older = Map.copyOf(lake.catalog.pointers);
    pay.append("ann");
    long late = pay.table().currentSnapshot().snapshotId();
    pay.append("ed");
    pay.table().expireSnapshots().expireSnapshotId(late).commit();
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(older);
    pay.append("fay");
    TestHub hub = lake.hub();
    pay.assertClean(hub.turn());

    lake.catalog.pointers.putAll(newer);

    assertThat(hub.turn().found()).containsOnlyKeys(new Job.Owner("ann", 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 200})
  void aCompressedFileThatTheCatalogNeverFinishedHoldsNothingUp(int length) throws Exception {
    pay.table().updateProperties().set("write.metadata.compression-codec", "gzip").commit();
    Path whole = Path.of(URI.create(lake.catalog.pointers.get(TableIdentifier.parse(pay.name))));
    Files.write(
        whole.resolveSibling("00003-cut.gz.metadata.json"),
        Arrays.copyOf(Files.readAllBytes(whole), length));

    pay.assertClean(lake.hub().round());
  }
}
