package dev.cenotaph.participant.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.contract.StoreFixture.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The {@link EngineContract}, and what patrol, purge and certificates need besides. */
public abstract class CustodyContract extends EngineContract {
  private static final String ANN = "markerofann";
  private static final String BO = "markerofbo";
  private static final int STRETCH = 7;
  private static final int MAX_STRETCHES = 1000;

  private final Map<String, Long> tombstoned = new HashMap<>();

  @Override
  protected abstract CustodyFixture newStore(Path folder) throws Exception;

  @Test
  final void scanReportsEveryRowAndNoSweptOne() throws Exception {
    assertThat(scanFrom("")).isEmpty();
    writeCrowd(40);
    fixture().write(marked("ann", 1, ANN, 30));
    fixture().write(marked("ann", 3, BO, 2));
    sweep(new Target("ann", 2));

    List<RowScan.Row> seen = scanFrom("");

    assertThat(seen).extracting(RowScan.Row::subject).containsAll(crowd(40));
    assertThat(of("ann", seen)).extracting(RowScan.Row::generation).containsOnly(3L);
  }

  @Test
  final void scanResumesFromABookmarkAfterACrashAndAPurge() throws Exception {
    writeCrowd(60);
    fixture().write(marked("ann", 1, ANN, 30));
    RowScan.Stretch first = scanner().scan("", STRETCH);
    erase("ann");
    purge(Throttle.NONE);
    fixture().crash();

    List<RowScan.Row> seen = new ArrayList<>(first.rows());
    seen.addAll(scanFrom(first.bookmark()));

    assertThat(first.bookmark()).isNotEmpty().doesNotContain("marker");
    assertThat(seen).extracting(RowScan.Row::subject).containsAll(crowd(60));
  }

  @Test
  final void scanRefusesAMalformedCursor() {
    assertThatIllegalArgumentException().isThrownBy(() -> scanner().scan("% %", STRETCH));
  }

  @Test
  final void rowWithNoIndexEntryIsFoundRemovedAndPurged() throws Exception {
    writeCrowd(20);
    erase("ann");
    fixture().plantUnindexed(new Row("ann", 1, ANN));
    assertThat(fixture().filesHolding(ANN)).isNotEmpty();

    List<RowScan.Row> found = of("ann", scanFrom(""));
    assertThat(scanner().remove(found)).isPositive();
    assertThat(scanner().remove(found)).isZero();
    fixture().crash();

    assertThat(scanFrom("")).extracting(RowScan.Row::subject).hasSameElementsAs(crowd(20));
    purge(Throttle.NONE);
    assertThat(fixture().filesHolding(ANN)).isEmpty();
  }

  @Test
  final void lateRemovalSparesAReopenedSubjectsRow() throws Exception {
    fixture().write(List.of(new Row("ann", 1, "k")));
    List<RowScan.Row> found = scanFrom("");
    erase("ann");
    fixture().write(List.of(new Row("ann", 3, "k")));

    assertThat(scanner().remove(found)).isZero();
    assertThat(count("ann")).isEqualTo(1);
  }

  @Test
  final void purgeLeavesNothingOfSweptRowsAndAllOfTheRest() throws Exception {
    // A small and a large subject, in files that they share with others and in their own.
    fixture().write(marked("ann", 1, ANN, 3));
    fixture().write(marked("bo", 1, BO, 20));
    fixture().write(marked("cy", 1, ANN, 600));
    writeCrowd(20);
    erase("ann");
    erase("cy");
    fixture().write(marked("ann", 3, "reopened", 5));

    purge(Throttle.NONE);

    assertThat(fixture().filesHolding(ANN)).isEmpty();
    assertThat(fixture().filesHolding(BO)).isNotEmpty();
    fixture().crash();
    assertThat(fixture().filesHolding(ANN)).isEmpty();
    assertThat(purged()).isEqualTo(Positions.of(1, 2));
    assertThat(List.of(count("ann"), count("bo"), count("cy"))).containsExactly(5L, 20L, 0L);
  }

  @Test
  final void purgeThatIsCutShortAtEachStepCostsNothing() throws Exception {
    fixture().write(marked("bo", 1, BO, 20));
    boolean finished = false;
    for (int steps = 0; !finished; steps++) {
      String subject = "ann" + steps;
      fixture().write(marked(subject, 1, ANN, 5));
      erase(subject);
      try {
        purge(stoppingAfter(steps));
        finished = true;
      } catch (CancellationException e) {
        assertThat(purged()).isEqualTo(Positions.NONE);
      }
      fixture().crash();
      assertThat(List.of(count("bo"), count(subject))).containsExactly(20L, 0L);
    }
    assertThat(fixture().filesHolding(ANN)).isEmpty();
  }

  @Test
  final void restoreBringsBytesBackAndRewindsWhatIsPurged() throws Exception {
    fixture().write(marked("ann", 1, ANN, 10));
    fixture().write(marked("bo", 1, BO, 10));
    fixture().backUp();
    erase("ann");
    purge(Throttle.NONE);

    fixture().restore();

    assertThat(purged()).isEqualTo(Positions.NONE);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(10L, 10L);
    sweep(all("ann"));
    fixture().engine().commit(Positions.of(1));
    purge(Throttle.NONE);
    assertThat(fixture().filesHolding(ANN)).isEmpty();
  }

  @Test
  final void catalogSaysWhichErasuresABackupPredatesAndMayHold() throws Exception {
    assertThat(fixture().custody().backups().backups()).isEmpty();
    writeCrowd(3);
    erase("s0");
    purge(Throttle.NONE);
    erase("s1");
    fixture().backUp();
    erase("s2");
    purge(Throttle.NONE);

    List<BackupCatalog.Entry> listed = fixture().custody().backups().backups();
    assertThat(listed).hasSize(1);
    BackupCatalog.Entry backup = listed.get(0);

    assertThat(backup.swept()).isEqualTo(Positions.of(1, 2));
    assertThat(Positions.of(1).containsAll(backup.purged())).isTrue();
    assertThat(backup.expiresAtMs()).isGreaterThan(backup.takenAtMs());
    assertThat(backup.scrubbedAtMs()).isZero();
  }

  private CustodyFixture fixture() {
    return (CustodyFixture) store;
  }

  private RowScan scanner() {
    return fixture().custody().scan();
  }

  private Positions purged() throws IOException {
    return fixture().custody().purger().purged();
  }

  private void erase(String subject) throws IOException {
    tombstoned.put(subject, 2L);
    sweep(all(subject));
    fixture().engine().commit(Positions.range(1, tombstoned.size()));
  }

  private void purge(Throttle throttle) throws IOException {
    Tombstones tombstones =
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return tombstoned.getOrDefault(subject, 0L);
          }

          @Override
          public long position() {
            return tombstoned.size();
          }
        };
    fixture().custody().purger().purge(fixture().engine().progress(), tombstones, throttle);
  }

  /**
   * A throttle that interrupts a purge after some steps. Each interruption comes later than the
   * last, so that a purge eventually finishes.
   */
  private static Throttle stoppingAfter(int steps) {
    AtomicInteger left = new AtomicInteger(steps < 8 ? steps : steps * steps);
    return () -> {
      if (left.getAndDecrement() <= 0) {
        throw new CancellationException();
      }
    };
  }

  private List<RowScan.Row> scanFrom(String start) throws IOException {
    List<RowScan.Row> rows = new ArrayList<>();
    String cursor = start;
    for (int i = 0; i < MAX_STRETCHES; i++) {
      RowScan.Stretch stretch = scanner().scan(cursor, STRETCH);
      assertThat(stretch.covered()).isBetween(0.0, 1.0);
      rows.addAll(stretch.rows());
      cursor = stretch.next();
      if (cursor.isEmpty()) {
        return rows;
      }
    }
    throw new AssertionError("The scan never ends");
  }

  private void writeCrowd(int size) throws Exception {
    fixture().write(crowd(size).stream().map(subject -> new Row(subject, 1, "k")).toList());
  }

  private static List<String> crowd(int size) {
    return IntStream.range(0, size).mapToObj(i -> "s" + i).toList();
  }

  private static List<Row> marked(String subject, long generation, String marker, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Row(subject, generation, marker + i))
        .toList();
  }

  private static List<RowScan.Row> of(String subject, List<RowScan.Row> rows) {
    return rows.stream().filter(row -> row.subject().equals(subject)).toList();
  }
}
