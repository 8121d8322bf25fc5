package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A state beside the present line keeps its files, unless its writer or its owners disown it. */
class OtherStatesTest {
  private static final Pattern TIME =
      Pattern.compile("(?<=(?:last-updated|timestamp)-ms\":)[0-9]+");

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

  /** Every state so far was written that much earlier, and all at the same moment. */
  private void pass(Duration time) throws IOException {
    long then = System.currentTimeMillis() - time.toMillis();
    try (var files = Files.list(folder.resolve("pay/metadata"))) {
      for (Path file : files.filter(one -> one.toString().endsWith(".json")).toList()) {
        Files.writeString(file, TIME.matcher(Files.readString(file)).replaceAll("" + then));
      }
    }
  }

  private void loses(Runnable commit) {
    lake.catalog.beforeSwap.set(() -> pay.append("fay"));
    assertThatThrownBy(commit::run).isInstanceOf(CommitFailedException.class);
  }

  /** As PyIceberg does, which neither retries nor deletes what it wrote. */
  private void loseAnAppendAndLeaveItsFiles() {
    TableOperations catalog = ((HasTableOperations) pay.table()).operations();
    TableMetadata base = catalog.current();
    var snapshot = Twins.appending(pay.table(), pay.rows("ed")).apply();
    var next = TableMetadata.buildFrom(base).setBranchSnapshot(snapshot, "main").build();
    loses(() -> catalog.commit(base, next));
  }

  private void assertARoundCleans() throws Exception {
    pay.assertClean(lake.hub().round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  private void assertARoundAsksAndThenCleans() throws Exception {
    Job.Report report = lake.hub().round();

    assertThat(report.faults()).singleElement().asString().contains("other state");
    assertThat(report.clean()).isEqualTo(FencePoint.START);
    assertThat(pay.filesWith("ann")).isNotEmpty();
    pay.giveUpAsAdvised(report);
    assertARoundCleans();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedCommitWhoseWriterDeletedItsFilesHoldsNothingUp(boolean logIsCut) throws Exception {
    if (logIsCut) {
      keepTwoMetadataFiles();
    }
    loses(() -> Twins.appending(pay.table(), pay.rows("ed")).commit());

    assertARoundCleans();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void neitherDoesAnyOfAHubsOwn(int losing) throws Exception {
    keepTwoMetadataFiles();
    AtomicInteger commits = new AtomicInteger();
    lake.catalog.meddler =
        (commit, handler) -> {
          if (commit && commits.incrementAndGet() == losing) {
            lake.catalog.beforeSwap.set(() -> pay.append("fay"));
          }
          return handler.call();
        };

    assertARoundCleans();

    assertThat(pay.subjects()).contains("fay");
    assertThat(pay.files()).noneMatch(file -> file.endsWith(OtherStates.REFUSED));
    lake.fence("bo");
    assertARoundCleans();
  }

  /** Each leaves the very files of a commit that a restore undid. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void anyOtherFailedCommitIsAskedAbout(boolean hasRows, boolean logIsCut) throws Exception {
    if (logIsCut) {
      keepTwoMetadataFiles();
    }
    if (hasRows) {
      loseAnAppendAndLeaveItsFiles();
    } else {
      loses(() -> pay.table().updateProperties().set("comment", "Payments").commit());
    }

    assertARoundAsksAndThenCleans();
  }

  /** The restored line goes on at once, and its round comes much later. */
  @ParameterizedTest
  @CsvSource({
    "1, true, false",
    "1, false, false",
    "1, true, true",
    "1, false, true",
    "3, false, true"
  })
  void commitsThatARestoreUndidAreKeptForGood(int commits, boolean hasRows, boolean logIsCut)
      throws Exception {
    if (logIsCut) {
      keepTwoMetadataFiles();
    }
    var older = Map.copyOf(lake.catalog.pointers);
    Path backup = Path.of(URI.create(older.get(TableIdentifier.parse(pay.name))));
    byte[] restored = Files.readAllBytes(backup);
    for (int i = 0; i < commits; i++) {
      if (hasRows) {
        pay.append("ed");
      } else {
        pay.table().updateProperties().set("comment", "Payments " + i).commit();
      }
    }
    var newer = Map.copyOf(lake.catalog.pointers);
    Files.write(backup, restored);
    lake.catalog.pointers.putAll(older);
    pay.append("fay");
    pass(Duration.ofDays(9));

    Job.Report report = lake.hub().round();

    lake.catalog.pointers.putAll(newer);
    pay.assertNoLoss();
    assertThat(report.faults()).singleElement().asString().contains("other state");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseRivalCameDaysLater(boolean hasRows) throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    if (hasRows) {
      pay.append("ed");
    } else {
      pay.table().updateProperties().set("comment", "Payments").commit();
    }
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(older);
    pass(Duration.ofDays(9));

    assertThat(lake.hub().round().faults()).hasSize(1);

    lake.catalog.pointers.putAll(newer);
    pay.assertNoLoss();
  }

  @Test
  void soIsOneThatAFailedCommitFollowed() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    pay.append("ed");
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.beforeSwap.set(() -> lake.catalog.pointers.putAll(older));
    assertThatThrownBy(Twins.appending(pay.table(), pay.rows("fay"))::commit)
        .isInstanceOf(CommitFailedException.class);

    assertThat(lake.hub().round().faults()).hasSize(1);

    lake.catalog.pointers.putAll(newer);
    pay.assertNoLoss();
  }

  @Test
  void soIsAHubsCommitThatLandedAlthoughItWasRefused() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    TestHub hub = lake.hub();
    lake.catalog.meddler =
        (commit, handler) -> {
          if (commit) {
            handler.call();
          }
          return handler.call();
        };
    hub.turn();
    lake.catalog.meddler = (commit, handler) -> handler.call();
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(older);

    assertThat(lake.hub().round().faults()).hasSize(1);

    lake.catalog.pointers.putAll(newer);
    pay.assertNoLoss();
  }

  @Test
  void lateRowsAreFoundAndRewrittenWhileFilesMustStay() throws Exception {
    TestHub hub = lake.hub();
    pay.assertClean(hub.round());
    var older = Map.copyOf(lake.catalog.pointers);
    pay.append("ed");
    lake.catalog.pointers.putAll(older);
    lake.fence("bo");
    assertThat(hub.round().faults()).hasSize(1);

    pay.append("ann");
    hub.round();

    assertThat(hub.everFound).containsExactly(new Job.Owner("ann", 1));
    assertThat(pay.subjects()).containsExactly("cy", "di");
    assertThat(lake.confirmed).hasValue(1);
  }

  private void keepTwoMetadataFiles() {
    pay.table()
        .updateProperties()
        .set("write.metadata.delete-after-commit.enabled", "true")
        .set("write.metadata.previous-versions-max", "2")
        .commit();
  }

  /** No file links them to the present state any more, so they may be another line. */
  @Test
  void statesFromBeforeTheOwnersBeganToDeleteThemAreAskedAbout() throws Exception {
    pay.table().updateProperties().set("write.metadata.previous-versions-max", "2").commit();
    for (int i = 0; i < 4; i++) {
      pay.append("ed");
    }
    keepTwoMetadataFiles();

    assertARoundAsksAndThenCleans();
  }

  @Test
  void aCatalogThatReusesItsFilesNamesIsRefusedUntilTheOwnersGiveUpOtherStates() throws Exception {
    lake.catalog.reusesNames = true;
    pay.append("ed");
    var files = pay.files();

    assertThatThrownBy(new Lake(lake.settings())::check).hasMessageContainingAll("db.pay", "reuse");
    Job.Report report = lake.hub().round();

    assertThat(pay.files()).isEqualTo(files);
    pay.giveUpAsAdvised(report);
    assertARoundCleans();
  }

  /** Tries an older catalog for a round, after the table's metadata has moved to a folder. */
  private void tryACatalogFromBeforeAMoveTo(String elsewhere) throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    pay.table().updateProperties().set("write.metadata.path", elsewhere).commit();
    pay.append("ed");
    var newer = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(older);
    lake.hub().round();
    lake.catalog.pointers.putAll(newer);
  }

  @Test
  void aNewerStateThatMovedItsMetadataIsKept() throws Exception {
    tryACatalogFromBeforeAMoveTo(pay.table().location() + "/moved");

    pay.assertNoLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewerStateThatLeftTheTablesFolderIsKept(boolean wholeTable) throws Exception {
    TestHub watching = lake.hub();
    watching.paused = true;
    watching.turn();
    var older = Map.copyOf(lake.catalog.pointers);
    String elsewhere = "file:" + folder.resolve("elsewhere");
    if (wholeTable) {
      pay.table().updateLocation().setLocation(elsewhere).commit();
    } else {
      pay.table().updateProperties().set("write.metadata.path", elsewhere).commit();
    }
    watching.turn();
    pay.append("ed");
    var newer = Map.copyOf(lake.catalog.pointers);

    lake.catalog.pointers.putAll(older);
    Job.Report report = lake.hub().round();
    var tried = Map.copyOf(lake.catalog.pointers);
    lake.catalog.pointers.putAll(newer);

    pay.assertNoLoss();
    assertThat(report.clean()).isEqualTo(FencePoint.START);
    lake.catalog.pointers.putAll(tried);
    pay.giveUpAsAdvised(report);
    assertARoundCleans();
  }

  /**
   * That state left only what a job that never committed leaves, and is outside the fault model.
   */
  @Test
  void aMoveThatNoHubSawLosesNoFileOfItsOwnAndIsRefusedIfPutBack() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    var shared = pay.files();
    pay.table()
        .updateProperties()
        .set("write.metadata.path", "file:" + folder.resolve("elsewhere"))
        .commit();
    pay.append("ed");
    var newer = Map.copyOf(lake.catalog.pointers);
    var own = pay.files().stream().filter(file -> !shared.contains(file)).toList();
    assertThat(own)
        .as("all that the folder shows of it")
        .singleElement()
        .asString()
        .endsWith(".parquet");
    lake.catalog.pointers.putAll(older);

    assertARoundCleans();

    assertThat(pay.files()).containsAll(own);
    lake.catalog.pointers.putAll(newer);
    Job.Report report = lake.hub().round();
    assertThat(report.faults()).singleElement().asString().contains("outside the table's folder");
    assertThat(report.clean()).isEqualTo(FencePoint.START);
  }

  @Test
  void aMoveThatNoHubSawLeavesTheRestoredStateWholeAndNoErasedRow() throws Exception {
    var older = Map.copyOf(lake.catalog.pointers);
    pay.table()
        .updateProperties()
        .set("write.metadata.path", "file:" + folder.resolve("elsewhere"))
        .commit();
    lake.catalog.pointers.putAll(older);

    assertARoundCleans();
  }

  @Test
  void aMoveThatNoHubSawKeepsTheFilesThatItShares() throws Exception {
    List<String> shared = pay.filesWith("cy");

    tryACatalogFromBeforeAMoveTo("file:" + folder.resolve("elsewhere"));

    assertThat(shared).isNotEmpty();
    KnownBug.expectedToFail(
        "L1", () -> assertThat(shared).allMatch(file -> lake.io.newInputFile(file).exists()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"format-version\":2,\"table-"})
  void aFileThatTheCatalogNeverFinishedHoldsNothingUp(String text) throws Exception {
    Files.writeString(folder.resolve("pay/metadata/00002-cut.metadata.json"), text);

    assertARoundCleans();
  }
}
