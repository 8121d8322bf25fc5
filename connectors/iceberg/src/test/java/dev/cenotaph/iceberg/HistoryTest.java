package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An expiry spares what engines and owners keep in a table's history. */
class HistoryTest {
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

  private long head() {
    return pay.table().currentSnapshot().snapshotId();
  }

  private List<Snapshot> line() {
    return Lists.newArrayList(SnapshotUtil.currentAncestors(pay.table()));
  }

  private long stage(String owner) {
    Twins.appending(pay.table(), pay.rows(owner)).set("wap.id", "monday").stageOnly().commit();
    return Iterables.getLast(pay.table().snapshots()).snapshotId();
  }

  @Test
  void noSnapshotOfMainIsCutOffFromItsHead() throws Exception {
    pay.append("ed");
    lake.fence("ed");

    pay.assertClean(lake.hub().round());

    assertThat(pay.table().snapshots())
        .filteredOn(one -> !Seal.is(one))
        .containsExactlyInAnyOrderElementsOf(line());
  }

  @ParameterizedTest
  @CsvSource({
    "spark.sql.streaming.queryId, spark.sql.streaming.epochId",
    "flink.job-id, flink.max-committed-checkpoint-id"
  })
  void eachStreamStillFindsItsLatestCommit(String who, String howFar) throws Exception {
    for (String mark : List.of("a1", "b7", "a2")) {
      var rows = pay.rows("ed");
      pay.both(
          table ->
              Twins.appending(table, rows)
                  .set(who, mark.substring(0, 1))
                  .set(howFar, mark.substring(1))
                  .commit());
    }

    for (String subject : List.of("ann", "bo")) {
      lake.fence(subject);
      pay.assertClean(lake.hub().round());

      assertThat(line())
          .filteredOn(one -> one.summary().containsKey(who))
          .extracting(one -> one.summary().get(who) + one.summary().get(howFar))
          .containsExactlyInAnyOrder("a2", "b7");
    }
  }

  @Test
  void aRepeatedMarkNeverHidesALaterOne() throws Exception {
    String key = "kafka.connect.offsets.control.group";
    pay.table().newAppend().set(key, "1").commit();
    lake.fence("ann");
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    lake.keepSnapshotsS = 0L;
    lake.catalog.beforeSwap.set(() -> pay.table().newAppend().set(key, "2").commit());

    pay.assertClean(lake.hub().turn());

    assertThat(line().stream().map(one -> one.summary().get(key)).filter(Objects::nonNull))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPublishedWriteGoesWithItsPublication(boolean mainMoved) throws Exception {
    long staged = stage("ed");
    if (mainMoved) {
      pay.append("fay");
    }
    pay.table().manageSnapshots().cherrypick(staged).commit();
    pay.append("gus");

    for (String subject : List.of("gus", "ann", "ed")) {
      lake.fence(subject);
      assertThat(lake.hub().round().found()).isEmpty();
      assertThat(pay.table().snapshot(staged)).isNull();
    }
  }

  @Test
  void aWriteThatWasPublishedByMovingMainAndRolledBackIsKept() throws Exception {
    long before = head();
    long staged = stage("ed");
    pay.table().manageSnapshots().cherrypick(staged).commit();
    assertThat(head()).isEqualTo(staged);
    pay.table().manageSnapshots().rollbackTo(before).commit();
    lake.fence("ann");

    Job.Report report = lake.hub().round();

    assertThat(report.waitingFor()).contains("snapshot " + staged).doesNotContain("publish it");
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(staged).build())).hasSize(5);
  }

  @Test
  void aBranchKeepsAllItsOwnCommits() throws Exception {
    Twins.appending(pay.table(), pay.rows("ed")).toBranch("side").commit();
    long first = pay.table().snapshot("side").snapshotId();
    Twins.appending(pay.table(), pay.rows("fay")).toBranch("side").commit();
    lake.fence("ann");

    assertThat(lake.hub().round().waitingFor()).contains("the branch side");

    assertThat(pay.table().snapshot(first)).isNotNull();
  }

  @Test
  void byDefaultSnapshotsStayForAsLongAsTheTableAsks() throws Exception {
    long old = head();
    lake.keepSnapshotsS = null;
    lake.fence("ann");
    TestHub hub = lake.hub();
    Instant began = Instant.now();

    String waitingFor = hub.round().waitingFor();

    assertThat(Instant.parse(waitingFor.substring(waitingFor.lastIndexOf(' ') + 1)))
        .isAfter(began.plus(Duration.ofDays(5)).minusSeconds(1));
    assertThat(pay.table().snapshot(old)).isNotNull();
    pay.table().updateProperties().set("history.expire.max-snapshot-age-ms", "0").commit();
    pay.assertClean(hub.turn());
  }

  @Test
  void asManySnapshotsStayAsTheTableAsks() throws Exception {
    long old = head();
    pay.table().updateProperties().set("history.expire.min-snapshots-to-keep", "50").commit();
    lake.fence("ann");
    TestHub hub = lake.hub();

    assertThat(hub.round().waitingFor()).contains("min-snapshots-to-keep");

    assertThat(pay.table().snapshot(old)).isNotNull();
    pay.table().updateProperties().remove("history.expire.min-snapshots-to-keep").commit();
    pay.assertClean(hub.round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void roundsGoOnRewritingWhileEarlierOnesWaitAndEachExpiresInItsTime() throws Exception {
    lake.keepSnapshotsS = null;
    lake.fence("ann");
    TestHub hub = lake.hub();
    hub.round();
    long rewritten = seal().rewrittenAtMs();
    lake.fence("bo");
    hub.round();
    assertThat(pay.subjects()).containsExactly("cy", "di");
    assertThat(seal().waits()).hasSize(2);
    long withBo = Iterables.get(Lists.reverse(line()), 4).snapshotId();
    // The first round is made to look a week old.
    Path state = Path.of(URI.create(lake.catalog.pointers.get(TableIdentifier.parse(pay.name))));
    String key = "rewritten_at_ms\\\":";
    Files.writeString(
        state,
        Files.readString(state)
            .replace(key + rewritten, key + (rewritten - Duration.ofDays(7).toMillis())));

    Job.Report first = lake.hub().turn();

    assertThat(first.faults()).isEmpty();
    assertThat(first.clean().position()).isEqualTo(1);
    assertThat(pay.filesWith("ann")).isEmpty();
    assertThat(Twins.all(IcebergGenerics.read(pay.table()).useSnapshot(withBo).build())).hasSize(3);

    // The second round's files are still on a list, whoever expires their snapshots.
    pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).cleanExpiredFiles(false).commit();
    lake.keepSnapshotsS = 0L;
    pay.assertClean(lake.hub().turn());
    assertThat(pay.filesWith("bo")).isEmpty();
  }

  private Seal seal() {
    return Seal.of(((HasTableOperations) pay.table()).operations().current()).orElseThrow();
  }

  @Test
  void aRoundThatTheLastReleaseLeftWaitingIsFinished() throws Exception {
    lake.keepSnapshotsS = 3600L;
    lake.fence("ann");
    lake.hub().round();
    Path state = Path.of(URI.create(lake.catalog.pointers.get(TableIdentifier.parse(pay.name))));
    String text = Files.readString(state);
    Files.writeString(state, text.replaceFirst(",\\\\\"store\\\\\".*?]", ""));
    assertThat(seal().store()).isNull();
    lake.keepSnapshotsS = 0L;

    pay.assertClean(lake.hub().turn());

    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void filesStayIfNothingShowsWhichTagsAnExpiryDropped() throws Exception {
    long old = head();
    lake.fence("ann");
    lake.keepSnapshotsS = 3600L;
    lake.hub().round();
    lake.keepSnapshotsS = 0L;
    TestHub stopping = lake.hub();
    List<String> before = new ArrayList<>();
    lake.catalog.beforeSwap.set(
        () -> {
          pay.table().manageSnapshots().createTag("audit", old).commit();
          before.add(lake.catalog.pointers.get(TableIdentifier.parse(pay.name)));
          stopping.open = false;
        });
    assertThatThrownBy(stopping::turn).isInstanceOf(InterruptedException.class);
    lake.io.deleteFile(before.get(0));

    Job.Report report = lake.hub().turn();
    assertThat(report.faults()).singleElement().asString().contains("a tag or branch");
    report = lake.hub().round();

    assertThat(report.faults()).singleElement().asString().contains("a tag or branch");
    assertThat(pay.filesWith("ann")).anyMatch(file -> file.endsWith(".parquet"));
    pay.giveUpAsAdvised(report);
    assertThat(lake.hub().round().faults()).noneMatch(one -> one.detail().contains("a tag"));
    // The catalog has also kept the file of its own first try at the expiry.
    pay.table().updateProperties().set("cenotaph.abandoned-until-ms", "" + Long.MAX_VALUE).commit();
    pay.assertClean(lake.hub().round());
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  /** A stream with no offset begins at the oldest ancestor, and reads what each append added. */
  @Test
  void aStreamThatHasReadNothingYetGetsEveryLiveRow() throws Exception {
    lake.fence("ann");
    pay.assertClean(lake.hub().round());

    long streamed =
        line().stream()
            .filter(one -> one.operation().equals("append"))
            .mapToLong(one -> Long.parseLong(one.summary().getOrDefault("added-records", "0")))
            .sum();

    KnownBug.expectedToFail("lakehouse-17", () -> assertThat(streamed).isEqualTo(3));
  }
}
