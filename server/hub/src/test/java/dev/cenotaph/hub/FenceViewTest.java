package dev.cenotaph.hub;

import static dev.cenotaph.hub.connector.Fences.Fate.DEAD;
import static dev.cenotaph.hub.connector.Fences.Fate.DISPUTED;
import static dev.cenotaph.hub.connector.Fences.Fate.LIVE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Hosting;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ann was reopened before the store joined, and Bo after. Cy is erased. */
class FenceViewTest {
  private final Hosting hosting = Hosting.newBuilder().setJoinedAt(2).build();
  private final Set<Long> calledOld = new HashSet<>();
  @AutoClose private FenceLog log;

  @BeforeEach
  void erase(@TempDir Path folder) {
    log = logOf(folder, "ann", "ann", "bo", "bo", "cy");
  }

  private static FenceLog logOf(Path folder, String... subjects) {
    FenceLog log = new FenceLog(new FolderDisk(folder), "test");
    List.of(subjects).forEach(subject -> advance(log, subject));
    return log;
  }

  private static void advance(FenceLog log, String subject) {
    long next = log.generation(subject) + 1;
    log.append(List.of(Fence.newBuilder().setSubject(subject).setGeneration(next).build()));
  }

  private Fences.Fate fate(long position, String subject, long generation) {
    Fences fences = new FenceView(log, FencePoint.at(position, log), hosting, calledOld::contains);
    byte[] bytes = ("." + subject + ".").getBytes(UTF_8);
    Fences.Fate fate = fences.of(subject, generation);
    assertThat(fences.of(bytes, 1, subject.length(), generation)).isEqualTo(fate);
    return fate;
  }

  @Test
  void onlyFencesUpToThePointEndAGeneration() {
    assertThat(fate(4, "cy", 1)).isEqualTo(LIVE);
    assertThat(fate(5, "cy", 1)).isEqualTo(DEAD);
    assertThat(fate(5, "di", 1)).isEqualTo(LIVE);
    assertThat(fate(5, "bo", 1)).isEqualTo(DEAD);
  }

  @Test
  void aReopenedSubjectsNewRowsAreLiveEvenAtAPointBeforeTheReopening() {
    assertThat(fate(3, "bo", 3)).isEqualTo(LIVE);
    assertThat(fate(5, "bo", 3)).isEqualTo(LIVE);
    assertThat(fate(5, "cy", 3)).isEqualTo(DISPUTED);
  }

  @Test
  void rowsOfUnknownAgeAreDisputedUntilTheyAreCalledOldOrErasedAgain() {
    assertThat(fate(1, "ann", 1)).isEqualTo(DISPUTED);
    assertThat(fate(5, "ann", 1)).isEqualTo(DISPUTED);
    advance(log, "ann");
    assertThat(fate(5, "ann", 1)).isEqualTo(DISPUTED);
    assertThat(fate(6, "ann", 1)).isEqualTo(DEAD);
    Fences fences = new FenceView(log, FencePoint.at(5, log), hosting, calledOld::contains);
    assertThat(fences.calledOld("ann")).isFalse();
    calledOld.add(1L);
    assertThat(fences.calledOld("ann")).isTrue();
    assertThat(fences.calledOld("stranger")).isFalse();
    assertThat(fate(5, "ann", 1)).isEqualTo(DEAD);
  }

  @Test
  void aPointCountsOnlyOnItsOwnHistory(@TempDir Path folder) {
    try (FenceLog other = logOf(folder, "ann", "ann", "di", "ed")) {
      for (long position = 0; position <= 5; position++) {
        FencePoint kept = FencePoint.parse(FencePoint.at(position, log).toString()).orElseThrow();
        assertThat(kept.liesOn(log)).isTrue();
        assertThat(kept.liesOn(other)).isEqualTo(position <= 2);
      }
    }
    assertThat(FencePoint.parse("-1-0")).isEmpty();
  }
}
