package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.HostedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweeperTest {
  private static final List<ReadableStore.Kept> LEDGER =
      List.of(new ReadableStore.Kept("ledger", 2, "Tax law"));

  private final FakeStore store = new FakeStore();
  private final HostedStore.Builder listed = HostedStore.newBuilder();
  private FenceLog fences;
  private long horizon;
  private Sweeper.Setting setting;
  private Sweeper sweeper;
  private Set<Long> refused = Set.of();

  @BeforeEach
  void take(@TempDir Path folder) throws IOException {
    fences = new FenceLog(new FolderDisk(folder), "test");
    setting =
        new Sweeper.Setting(
            fences,
            () -> horizon,
            listed::build,
            store::opened,
            new Breaker(() -> 0),
            new Breaker(() -> 0));
    takeOver();
  }

  private void takeOver() throws IOException {
    sweeper = new Sweeper(setting, new MarkedStore(store::opened));
    sweeper.shutOutEarlierWriters();
    sweeper.announceWith(calls -> refused);
  }

  @AfterEach
  void close() {
    fences.close();
  }

  private void fence(String... subjects) {
    for (String subject : subjects) {
      fences.append(
          List.of(
              Fence.newBuilder()
                  .setSubject(subject)
                  .setGeneration(fences.generation(subject) + 1)
                  .build()));
    }
    horizon = fences.position();
  }

  private void join() {
    listed.getHostingBuilder().setJoinedAt(fences.position());
  }

  @Test
  void aStoreWhoseLevelWasRaisedGetsEveryGuardAndLosesNoReopenedRow() throws IOException {
    join();
    fence("gone", "empty", "empty", "back", "back");
    listed.getHostingBuilder().setRaisedAt(fences.position());
    store.rows.put("back", 2L);

    sweeper.sweep(targets("gone", "empty"), 10);
    assertThat(store.guards).containsEntry("gone", 2L).containsEntry("empty", 2L);

    assertThatThrownBy(() -> sweeper.sweep(targets("back"), 10))
        .hasMessageContaining("reopened before the store was fenced");
    assertThat(store.rows).containsEntry("back", 2L);
  }

  private static List<Target> targets(String... subjects) {
    return Stream.of(subjects).map(subject -> new Target(subject, Long.MAX_VALUE)).toList();
  }

  @Test
  void aLateSweepSparesAReopenedSubjectsNewRows() throws IOException {
    fence("ann", "ann");
    store.guards.put("ann", 3L);
    store.rows.put("ann", 4L);

    assertThat(sweeper.sweep(targets("ann"), 10)).containsExactly(0);
    assertThat(sweeper.count(targets("ann"))).containsExactly(0);
    assertThat(store.rows).containsEntry("ann", 4L);
  }

  @Test
  void aTombstoneBeyondTheHorizonIsNotUsed() throws IOException {
    fence("ann", "ann", "ann");
    horizon = 2;
    sweeper.sweep(targets("ann"), 10);
    assertThat(store.guards).containsEntry("ann", 2L);
  }

  @Test
  void zeroRowsUnderNoGuardProveNothing() throws IOException {
    fence("ann");
    store.setsNoGuard = true;
    sweeper.sweep(targets("ann"), 10);
    assertThatThrownBy(() -> sweeper.count(targets("ann"))).hasMessageContaining("guard is below");
  }

  @Test
  void aGuardThatTheSubjectNeverHadExcusesNoRow() {
    fence("ann");
    store.guards.put("ann", 99L);
    store.rows.put("ann", 1L);
    assertThatThrownBy(() -> sweeper.count(targets("ann"))).hasMessageContaining("guard is above");
  }

  @Test
  void rowsFromAForgottenReopeningCountAndGoOnlyOnAnOrder() throws IOException {
    fence("ann");
    store.guards.put("ann", 3L);
    store.rows.put("ann", 1L);
    List<Target> old = List.of(new Target("ann", 2, 2));
    List<Target> any = List.of(new Target("ann", Long.MAX_VALUE, 2));

    assertThat(sweeper.sweep(old, 10)).containsExactly(0);
    assertThat(sweeper.count(old)).containsExactly(0);
    assertThat(sweeper.count(any)).containsExactly(1);
    refused = Set.of(1L);
    assertThatThrownBy(() -> sweeper.sweep(any, 10)).hasMessageContaining("reopened");
    refused = Set.of();
    assertThat(sweeper.sweep(any, 10)).containsExactly(1);
    assertThat(sweeper.count(any)).containsExactly(0);
  }

  @Test
  void theDirectoryTellsSuchRowsFromOldOnesToo() throws IOException {
    fence("ann");
    store.guards.put("ann", 3L);
    store.rows.put("ann", 1L);

    assertThat(
            inspector()
                .inspect(List.of(new Target("ann", 2, 2), new Target("ann", Long.MAX_VALUE, 2))))
        .map(finding -> finding.getRows())
        .containsExactly(0L, 1L);
  }

  @Test
  void anErasureIsDueWheneverThePatrolSeesKeptRowsComeOrGo() throws IOException {
    fence("ann", "bo");
    sweeper.sweep(targets("ann", "bo"), 10);
    assertThat(inspector().inspect(targets("bo")).get(0).getRetainedList()).isEmpty();
    assertThat(inspector().hasFindings()).isFalse();

    store.kept.put("bo", LEDGER);
    assertThat(sweeper.patrol().scan("", 10).rows()).isEmpty();
    assertThat(sweeper.due(0, 10)).isEqualTo(Positions.of(2));
    assertThat(inspector().hasFindings()).isTrue();
    assertThat(inspector().inspect(targets("bo")).get(0).getRetained(0).getRows()).isEqualTo(2);

    sweeper.remind(Map.of(2L, 1L));
    sweeper.patrol().scan("", 10);
    assertThat(sweeper.due(0, 10)).isEqualTo(Positions.NONE);

    store.kept.clear();
    sweeper.patrol().scan("", 10);
    assertThat(sweeper.due(0, 10)).isEqualTo(Positions.of(2));
  }

  @Test
  void aReopenedSubjectsKeptRowsExpireOnceTheyAreKnownToBeOld() throws IOException {
    fence("doubted", "doubted");
    join();
    fence("restored", "restored", "returned", "returned");
    store.guards.put("returned", 3L);
    List<ReadableStore.Kept> due = List.of(new ReadableStore.Kept("ledger", 1, "Tax law", 1, 1));
    List.of("doubted", "restored", "returned").forEach(subject -> store.kept.put(subject, due));

    sweeper.patrol().scan("", 10);
    assertThat(sweeper.expiries().due(10)).isEqualTo(Positions.of(3));

    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());
    sweeper.sweep(targets("doubted"), 10);
    sweeper.patrol().scan("", 10);
    assertThat(sweeper.expiries().due(10)).isEqualTo(Positions.of(1, 3));
  }

  @Test
  void aNewIncarnationReportsOnKeptRowsThatTheAuthorityAsksAbout() {
    listed.getDirectivesBuilder().setOverdue(Positions.of(1).toMessage());
    assertThat(inspector().hasFindings()).isTrue();
  }

  @Test
  void aReopenedSubjectsKeptRowsAreOldUnlessTheyAreCalledNew() throws IOException {
    fence("ann", "ann");
    join();
    store.kept.put("ann", LEDGER);
    assertThatThrownBy(() -> sweeper.sweep(targets("ann"), 10)).hasMessageContaining("old or new");

    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());
    sweeper.sweep(targets("ann"), 10);
    listed.clearDirectives();
    sweeper.sweep(targets("ann"), 10);
    assertThat(inspector().inspect(targets("ann")).get(0).getRetainedList()).hasSize(1);

    listed.getDirectivesBuilder().setNewRows(Positions.of(1).toMessage());
    sweeper.sweep(targets("ann"), 10);
    assertThat(inspector().inspect(targets("ann")).get(0).getRetainedList()).isEmpty();
  }

  @Test
  void aLocalFencesGuardIsNoAnswerAboutKeptRows() throws IOException {
    guardKeptRowsOfAReopenedSubject();
    assertThatThrownBy(() -> sweeper.sweep(targets("ann"), 10)).hasMessageContaining("old or new");

    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());
    sweeper.sweep(targets("ann"), 10);
    // The authority lets an answer be acted on once, and kept rows are swept again and again.
    refused = Set.of(1L);
    sweeper.sweep(targets("ann"), 10);
    assertThat(inspector().inspect(targets("ann")).get(0).getRetainedList()).hasSize(1);
  }

  @Test
  void aLocalFenceAsksAgainAboutKeptRowsThatARestoreBrings() throws IOException {
    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());
    guardKeptRowsOfAReopenedSubject();
    GuardedStore.State backup = store.state;
    sweeper.sweep(targets("ann"), 10);
    sweeper.commit(Positions.of(1));
    refused = Set.of(1L);
    takeOver();
    assertThat(sweeper.progress()).isEqualTo(Positions.of(1));
    sweeper.sweep(targets("ann"), 10);

    store.state = backup;
    takeOver();
    assertThat(store.guards).containsEntry("ann", 2L);
    assertThatThrownBy(() -> sweeper.sweep(targets("ann"), 10)).hasMessageContaining("old or new");
  }

  private void guardKeptRowsOfAReopenedSubject() throws IOException {
    fence("ann", "ann");
    join();
    store.kept.put("ann", LEDGER);
    listed.getDirectivesBuilder().getLocalFenceBuilder().setEpoch(2);
    sweeper.guards().step(() -> {});
    assertThat(store.guards).containsEntry("ann", 2L);
  }

  private ServiceInspector inspector() {
    return new ServiceInspector(sweeper, setting, () -> 0, List::of);
  }

  @Test
  void joiningLeavesNoGuardForSubjectsThatTheStoreNeverKnew() throws IOException {
    fence("ann", "bo", "cy");
    join();
    store.rows.put("cy", 3L);

    assertThat(sweeper.sweep(targets("ann", "bo", "cy"), 10)).containsExactly(0, 0, 3);
    assertThat(sweeper.count(targets("ann", "bo", "cy"))).containsExactly(0, 0, 0);
    assertThat(store.guards).containsOnlyKeys("cy");
  }

  @Test
  void joiningDeletesAReopenedSubjectsRowsOnlyOnceTheyAreCalledOld() throws IOException {
    fence("ann", "ann", "bo", "bo");
    join();
    store.rows.putAll(Map.of("ann", 2L, "bo", 2L));
    assertThatThrownBy(() -> sweeper.sweep(targets("ann"), 10)).hasMessageContaining("has 2 rows");
    assertThat(store.rows).containsEntry("ann", 2L);

    listed
        .getDirectivesBuilder()
        .setOldRows(Positions.of(1).toMessage())
        .setNewRows(Positions.of(3).toMessage());
    assertThat(sweeper.sweep(targets("ann", "bo"), 10)).containsExactly(2, 0);
    assertThat(sweeper.count(targets("ann", "bo"))).containsExactly(0, 0);
    assertThat(store.rows).containsEntry("bo", 2L);
    assertThat(store.guards).containsEntry("bo", 3L);
  }

  @Test
  void anAnswerOfOldDoesNotReachRowsThatALaterRestoreBrings() throws IOException {
    fence("bo", "bo");
    join();
    store.rows.put("bo", 2L);
    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());
    List<Target> bo = List.of(new Target("bo", 1));
    assertThat(sweeper.sweep(bo, 10)).containsExactly(2);

    store.rows.put("bo", 1L);
    store.guards.clear();
    store.state = new GuardedStore.State("", "");
    sweeper.shutOutEarlierWriters();
    refused = Set.of(1L);

    assertThatThrownBy(() -> sweeper.sweep(bo, 10)).hasMessageContaining("old or new");
    assertThat(store.rows).containsEntry("bo", 1L);
  }

  @Test
  void aHugeSubjectIsSweptToItsEndUnlessItsCountStopsFalling() throws IOException {
    fence("whale", "stuck");
    store.rows.put("whale", 100L);
    for (int chunk = 0; chunk < 100; chunk++) {
      assertThat(sweeper.sweep(targets("whale"), 1)).containsExactly(1);
    }
    assertThat(sweeper.sweep(targets("whale"), 1)).containsExactly(0);

    assertThatThrownBy(
            () -> {
              for (int chunk = 0; chunk < 100; chunk++) {
                store.rows.put("stuck", 5L);
                sweeper.sweep(targets("stuck"), 1);
              }
            })
        .hasMessageContaining("does not fall");
  }

  @Test
  void rowsAreNotKeptOnAnAnswerThatTheAuthorityHasEnded() {
    fence("ann", "ann");
    join();
    store.rows.put("ann", 2L);
    listed.getDirectivesBuilder().setNewRows(Positions.of(1).toMessage());
    refused = Set.of(1L);

    assertThatThrownBy(() -> sweeper.sweep(targets("ann"), 10)).hasMessageContaining("old or new");
    assertThat(store.guards).isEmpty();
    assertThat(store.rows).containsEntry("ann", 2L);
  }

  @Test
  void aDirectoryThatAwaitsItsTurnIsSweptOnlyOfEarlierGenerations() throws IOException {
    listed.getHostingBuilder().setDirectory(true);
    fence("restored", "restored", "restored", "sound", "sound", "sound");
    store.rows.putAll(Map.of("restored", 1L, "sound", 1L));
    store.guards.put("sound", 3L);
    refused = Set.of(3L, 6L);

    sweeper.sweep(targets("restored", "sound"), 10);

    assertThat(store.rows).isEqualTo(Map.of("restored", 0L, "sound", 1L));
  }

  @Test
  void aLongPassLooksAtTheNewestErasuresMeanwhileAndEndsThoughMoreArrive() throws IOException {
    fence(IntStream.range(0, 9000).mapToObj(i -> "s" + i).toArray(String[]::new));
    AtomicLong nanos = new AtomicLong();
    List<String> counted = new ArrayList<>();
    Recount.Counter counter =
        subjects -> {
          subjects.forEach(counted::add);
          return List.of();
        };
    RowScan patrol = new Recount(sweeper, counter, setting, nanos::get);

    RowScan.Stretch stretch = patrol.scan("", 2048);
    fence("late");
    nanos.set(Duration.ofMinutes(10).toNanos());
    while (!stretch.next().isEmpty()) {
      stretch = patrol.scan(stretch.next(), 2048);
    }

    assertThat(counted).containsSubsequence("s0", "late", "s100").endsWith("s8999");
    assertThat(Set.copyOf(counted)).hasSize(9001);
  }

  @Test
  void thePatrolGetsPastSlowCountsAndASubjectThatAlwaysFails() throws IOException {
    IntStream.range(0, 100).forEach(i -> fence("s" + i));
    store.rows.put("s99", 1L);
    store.failsCount = subjects -> subjects.size() > 40 || subjects.contains("s7");
    RowScan patrol = sweeper.patrol();
    RowScan.Stretch stretch = RowScan.Stretch.last(List.of());
    for (int step = 0; step < 100 && stretch.rows().isEmpty(); step++) {
      try {
        stretch = patrol.scan(stretch.next(), 2048);
      } catch (StoreFailure triedAgain) {
        // As the patrol does.
      }
    }
    assertThat(stretch.rows()).map(RowScan.Row::subject).containsExactly("s99");
    assertThat(stretch.next()).as("a pass that skipped a subject is not clean").isNotEmpty();

    store.failsCount = subjects -> subjects.size() > 40;
    for (int step = 0; step < 100 && !stretch.next().isEmpty(); step++) {
      stretch = patrol.scan(stretch.next(), 2048);
    }
    assertThat(stretch.next()).isEmpty();
  }
}
