package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfencedSweeperTest {
  private static final List<Target> ANN = List.of(new Target("ann", 2));
  private static final long MOST_COUNTED_IN_TIME = 50_000;

  /** It deletes whatever rows it has, and notes each call beside the announcements. */
  private final class Vendor implements UnfencedStore {
    @Override
    public List<String> needs() {
      return List.of();
    }

    @Override
    public List<UnfencedStore.Answer> erase(List<UnfencedStore.Request> requests, int limit)
        throws StoreFailure {
      steps.add("call");
      if (failure != null) {
        throw failure;
      }
      long removed = rows;
      rows = status == UnfencedStore.Status.MORE ? Math.max(0, rows - limit) : 0;
      return List.of(new UnfencedStore.Answer(status, removed, Duration.ZERO, ""));
    }

    @Override
    public List<Count> count(List<String> subjects) throws StoreFailure {
      return count(subjects, Long.MAX_VALUE);
    }

    @Override
    public List<Count> count(List<String> subjects, long enough) throws StoreFailure {
      long counted = Math.min(rows, enough);
      if (counted > MOST_COUNTED_IN_TIME) {
        throw new StoreFailure("too slow", /* timedOut= */ true);
      }
      return List.of(new Count(counted, NO_GUARD));
    }

    @Override
    public Optional<Page> export(String subject, String cursor) {
      return Optional.empty();
    }
  }

  private final List<String> steps = new ArrayList<>();
  private Set<Long> spared = Set.of();
  private long rows = 3;
  private UnfencedStore.Status status = UnfencedStore.Status.DONE;
  private StoreFailure failure;
  private FenceLog fences;
  private UnfencedSweeper sweeper;

  @BeforeEach
  void eraseAnn(@TempDir Path folder) {
    fences = new FenceLog(new FolderDisk(folder), "test");
    HostedStore listed =
        HostedStore.newBuilder().setHosting(Hosting.newBuilder().setLevel("counted")).build();
    MarkedStore.Opener opener =
        () ->
            new StoreFiles.Opened(
                new Vendor(), new Connector.Capabilities(Set.of("counted"), false, 2));
    var setting =
        new Sweeper.Setting(
            fences, () -> 1, () -> listed, opener, new Breaker(() -> 0), new Breaker(() -> 0));
    sweeper = new UnfencedSweeper(setting, opener, () -> 1);
    sweeper.announceWith(
        calls -> {
          calls.getOpeningList().forEach(position -> steps.add("opening"));
          calls.getEndedList().forEach(position -> steps.add("ended"));
          calls.getNotCheckedList().forEach(position -> steps.add("not checked"));
          return spared;
        });
    fence(2);
  }

  @AfterEach
  void close() {
    fences.close();
  }

  private void fence(long generation) {
    fences.append(List.of(Fence.newBuilder().setSubject("ann").setGeneration(generation).build()));
  }

  @Test
  void aCallIsAnnouncedBeforeItIsMade() throws IOException {
    assertThat(sweeper.count(ANN)).containsExactly(3);
    assertThat(sweeper.sweep(ANN, 10)).containsExactly(3);
    assertThat(steps).containsExactly("opening", "call", "ended");
  }

  @Test
  void aSubjectThatIsTooLargeToCountIsStillFoundAndSwept() throws IOException {
    rows = 60_000;
    status = UnfencedStore.Status.MORE;

    assertThat(sweeper.withRows(Stream.of("ann"))).hasSize(1);
    assertThat(sweeper.recount(ANN.get(0))).isPositive();
    for (int chunk = 0; chunk < 60; chunk++) {
      sweeper.sweep(ANN, 1000);
    }

    assertThat(rows).isZero();
  }

  @Test
  void aCallThatTheAuthorityRefusesIsNotMade() throws IOException {
    spared = Set.of(1L);
    sweeper.sweep(ANN, 10);
    assertThat(steps).containsExactly("opening");
    assertThat(sweeper.count(ANN)).containsExactly(3);
  }

  @Test
  void aCallWithNoAnswerIsNeverSaidToHaveEnded() {
    failure = StoreFailure.unanswered("cut short");
    assertThatThrownBy(() -> sweeper.sweep(ANN, 10)).isSameAs(failure);
    assertThat(steps).containsExactly("opening", "call");

    steps.clear();
    failure = new StoreFailure("answered 500");
    assertThatThrownBy(() -> sweeper.sweep(ANN, 10)).isSameAs(failure);
    assertThat(steps).containsExactly("opening", "call", "ended");
  }

  @Test
  void aReopenedSubjectIsNeitherSweptNorPatrolledNorSaidToBeCounted() throws IOException {
    fence(3);
    sweeper.sweep(ANN, 10);

    assertThat(sweeper.count(ANN)).containsExactly(0);
    assertThat(sweeper.withRows(Stream.of("ann"))).isEmpty();
    assertThatThrownBy(() -> sweeper.recount(ANN.get(0))).hasMessageContaining("no fence");
    assertThat(steps).containsOnly("not checked");
    assertThat(rows).isEqualTo(3);
  }

  @Test
  void rowsThatGoOutsideACallLeaveTheCountInexact() throws IOException {
    assertThat(sweeper.step(ANN, 10).get(0).counted()).isTrue();

    status = UnfencedStore.Status.WAITING;
    Swept waiting = sweeper.step(ANN, 10).get(0);
    assertThat(waiting.status()).isEqualTo(Swept.Status.WAITING);
    assertThat(waiting.counted()).isFalse();
  }
}
