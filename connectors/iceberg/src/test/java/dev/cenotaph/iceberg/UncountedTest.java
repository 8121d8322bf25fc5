package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub never takes what it could not see or do for nothing. */
class UncountedTest {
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

  private TestHub settled() throws Exception {
    lake.fence("ann");
    TestHub hub = lake.hub();
    pay.assertClean(hub.round());
    return hub;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsThatCannotBeCountedTakeConfirmationsBack(boolean wholeTable) throws Exception {
    TestHub hub = settled();
    if (wholeTable) {
      pay.table().updateProperties().set("format-version", "3").commit();
    } else {
      DataFile file = Twins.write(pay.table(), pay.rows("ann")).get(0);
      Files.write(Path.of(URI.create(file.location())), new byte[(int) file.fileSizeInBytes()]);
      pay.table().newAppend().appendFile(file).commit();
    }

    for (Job.Report report : List.of(hub.turn(), lake.hub().turn())) {
      assertThat(report.faults()).singleElement().matches(Job.Fault::mayHoldErasedRows);
    }
  }

  @Test
  void anOutageOnlyDelaysThem() throws Exception {
    TestHub hub = settled();
    lake.catalog.meddler =
        (commit, handler) -> {
          throw new IOException("down");
        };

    assertThat(hub.turn().faults()).singleElement().matches(one -> !one.mayHoldErasedRows());
    assertThat(hub.report.clean()).as("what a recheck goes by").isEqualTo(FencePoint.START);
  }

  @Test
  void aHubThatStartsDuringAPauseCounts() throws Exception {
    settled();
    TestHub hub = lake.hub();
    hub.paused = true;
    assertThat(hub.turn().clean()).isEqualTo(lake.fences().point());

    pay.append("ann");

    assertThat(hub.turn().found()).containsOnlyKeys(new Job.Owner("ann", 1));
  }

  @Test
  void aHubThatStartsInAWaitKnowsOfFilesThatAreStillToBeDeleted() throws Exception {
    TestHub hub = settled();
    var rows = pay.rows("ann");
    DataFile late = Twins.write(pay.table(), rows).get(0);
    TableIdentifier other = TableIdentifier.parse("db.report");
    Table importing = lake.catalog.createTable(other, Twins.SCHEMA, pay.table().spec());
    importing.newAppend().appendFile(late).commit();
    pay.table().newAppend().appendFile(late).commit();
    assertThat(hub.round().faults()).singleElement().asString().contains("has imported");
    lake.keepSnapshotsS = 3600L;
    lake.fence("bo");
    lake.hub().round();

    Job.Report report = lake.hub().turn();

    assertThat(report.clean()).isEqualTo(FencePoint.START);
    assertThat(report.faults()).singleElement().asString().contains("has imported");
    lake.catalog.dropTable(other, false);
    assertThat(lake.hub().turn().clean().position()).isEqualTo(1);
    assertThat(pay.filesWith("ann")).noneMatch(file -> file.endsWith(".parquet"));
  }

  @Test
  void nothingIsChangedOnceTheAuthorityHasStoppedAnswering() throws Exception {
    lake.fence("ann");
    AtomicInteger commits = new AtomicInteger();
    lake.catalog.meddler =
        (commit, handler) -> {
          commits.addAndGet(commit ? 1 : 0);
          return handler.call();
        };
    List<String> originals = pay.filesWith("ann");
    TestHub hub = lake.hub();
    for (int answers = 0; hub.report == null || hub.report.clean().position() == 0; answers++) {
      assertThat(pay.files()).containsAll(originals);
      assertThat(answers).isLessThan(20);
      hub.leaves = answers;
      commits.set(0);

      Job.Report report = hub.turn();

      assertThat(commits).hasValueLessThanOrEqualTo(answers);
      assertThat(report.faults()).isEmpty();
      if (hub.leaves < 0) {
        assertThat(report.waitingFor()).isEqualTo("the hub to reach the authority");
      }
    }
    pay.assertClean(hub.report);
  }

  @Test
  void aViewsFileInTheFolderIsPassedOver() throws Exception {
    Files.writeString(
        folder.resolve("pay/metadata/00000-old.metadata.json"),
        "{\"view-uuid\": \"fa6506c3-7681-40c8-86dc-e36561f83385\", \"format-version\": 1}");

    settled();
  }

  @Test
  void aStateThatCannotBeReadIsNamedAndStopsNoRewrite() throws Exception {
    Files.writeString(
        folder.resolve("pay/metadata/00000-odd.metadata.json"), "{\"table-uuid\": 1}");
    TestHub hub = lake.hub();

    for (String subject : List.of("ann", "bo")) {
      lake.fence(subject);
      assertThat(hub.round().faults()).singleElement().asString().contains("00000-odd");
    }

    assertThat(pay.subjects()).containsExactly("cy", "di");
  }

  @Test
  void aSecondStoreLeavesTheTableToTheFirstAndSaysSo() throws Exception {
    settled();
    List<String> files = pay.files();
    lake.covered.put(pay.name, new LakeSettings.Columns("secret", "generation"));
    TestHub second = lake.hub();
    second.name = "payees";

    assertThat(second.round().faults()).singleElement().asString().contains("the store lake runs");

    assertThat(pay.files()).isEqualTo(files);
    pay.table().manageSnapshots().removeBranch(Seal.BRANCH).commit();
    assertThat(second.round().faults()).isEmpty();
  }
}
