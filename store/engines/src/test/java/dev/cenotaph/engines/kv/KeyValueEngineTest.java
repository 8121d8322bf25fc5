package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static dev.cenotaph.engines.Rows.tombstones;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.queue.QueueEngine;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class KeyValueEngineTest extends RowEngineContract {
  @TempDir Path data;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new KeyValueEngine(folder);
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayEntry.plant(folder, row);
  }

  @Override
  protected boolean appends() {
    return false;
  }

  @Test
  void aReadAmongManyDeletedRowsLeavesTheSharedThreads() throws IOException {
    List<Change> changes = new ArrayList<>(List.of(put(1, "ann", 1, "stays", "")));
    for (int i = 0; i < 50_000; i++) {
      changes.add(put(changes.size() + 1, "ann", 1, "k" + i, ""));
      changes.add(new Change.Delete(changes.size() + 1, "ann", 1, "k" + i));
    }
    try (RowEngine engine = open(data)) {
      engine.apply(changes);
      List<Target> ann = List.of(new Target("ann", 1));

      assertThatThrownBy(() -> engine.count(ann, WorkBudget.oneStep()))
          .isInstanceOf(WorkBudget.Overrun.class);
      assertThat(engine.count(ann, WorkBudget.unlimited())).containsExactly(1);
    }
  }

  @Test
  void rangeDeletesSpareNewerRowsBetweenThemAndNeighbours() throws IOException {
    List<Change> changes = new ArrayList<>();
    List<Change.Put> kept = new ArrayList<>();
    for (int i = 1; i <= 5000; i++) {
      String key = String.format(Locale.ROOT, "k%05d", i);
      Change.Put row = put(i, i % 7 == 0 ? "ann2" : "ann", i % 900 == 0 ? 3 : 1, key, "text");
      changes.add(row);
      if (row.generation() == 3 || row.subject().equals("ann2")) {
        kept.add(row);
      }
    }
    try (RowEngine engine = open(data)) {
      engine.apply(changes.subList(0, 3000));
      engine.flush();
      engine.apply(changes.subList(3000, 5000));
      long removed = 0;
      for (long chunk = 1000; chunk == 1000; removed += chunk) {
        chunk = engine.sweep(List.of(new Target("ann", 2)), 1000).get(0).removed();
      }
      assertThat(removed).isEqualTo(5000 - kept.size());
      engine.flush();
    }
    try (RowEngine engine = open(data)) {
      assertThat(engine.verifier().count(List.of(new Target("ann", 2), new Target("ann", 3))))
          .containsExactly(0, 5);
      assertThat(readAll(500, at -> engine.scan(at, 500, SHOW_ALL)))
          .containsExactlyInAnyOrderElementsOf(kept);
    }
  }

  @Test
  void rowThatLandsBehindAnUnfinishedSweepIsFound() throws IOException {
    try (RowEngine engine = open(data)) {
      engine.apply(List.of(put(1, "ann", 1, "m", ""), put(2, "ann", 1, "z", "")));
      engine.sweep(everyRowOf("ann"), 1);
      engine.apply(List.of(put(3, "ann", 1, "a", "")));

      assertThat(Swept.rows(engine.sweep(everyRowOf("ann"), 10))).containsExactly(2);
    }
  }

  @Test
  void laterErasureRevisitsRowsThatAnUnfinishedSweepPassed() throws IOException {
    try (RowEngine engine = open(data)) {
      engine.apply(List.of(put(1, "ann", 1, "m", ""), put(2, "ann", 3, "a", "")));
      engine.sweep(List.of(new Target("ann", 2)), 1);

      assertThat(Swept.rows(engine.sweep(everyRowOf("ann"), 10))).containsExactly(1);
    }
  }

  @Test
  void twoTargetsOfOneSubjectCountEachRowOnce() throws IOException {
    try (RowEngine engine = open(data)) {
      engine.apply(List.of(put(1, "ann", 1, "a", ""), put(2, "ann", 3, "b", "")));

      assertThat(Swept.rows(engine.sweep(List.of(new Target("ann", 2), new Target("ann", 4)), 10)))
          .containsExactly(1, 1);
    }
  }

  @Test
  void largeBatchKeepsTheOrderOfEachKey() throws IOException {
    Random random = new Random(1);
    List<Change> changes = new ArrayList<>();
    Map<String, Change.Put> expected = new HashMap<>();
    for (int offset = 1; offset <= 20_000; offset++) {
      Change.Put row = put(offset, "s" + random.nextInt(50), 1, "k" + random.nextInt(9), "text");
      if (random.nextInt(4) == 0) {
        changes.add(new Change.Delete(offset, row.subject(), 1, row.key()));
        expected.remove(row.subject() + row.key());
      } else {
        changes.add(row);
        expected.put(row.subject() + row.key(), row);
      }
    }
    try (RowEngine engine = open(data)) {
      engine.apply(changes);

      assertThat(readAll(100, at -> engine.scan(at, 100, SHOW_ALL)))
          .containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }

  @Test
  @Timeout(120)
  void purgeOvertakesAPacedMergeAndMergesGoOnAfterwards() throws Exception {
    try (RowEngine engine = open(data)) {
      engine.apply(List.of(put(1, "ann", 1, "k", "text")));
      flushRuns(engine, Tuning.MERGED_RUNS, 5000);
      engine.sweep(everyRowOf("ann"), 10);
      engine.flush();
      Set<Path> before = tableFiles();

      engine.purge(new Purge(1, tombstones(Map.of("ann", 2L)), Throttle.NONE));
      Set<Path> purged = tableFiles();
      assertThat(purged).doesNotContainAnyElementsOf(before);
      assertThat(engine.verifier().count(everyRowOf("bo"))).containsExactly(50_000);

      flushRuns(engine, 3 * Tuning.MERGED_RUNS, 1);
      while (tableFiles().size() >= 3 * Tuning.MERGED_RUNS) {
        Thread.sleep(50);
      }
    }
  }

  /** Each row is a kilobyte that does not compress. */
  private static void flushRuns(RowEngine engine, int runs, int rows) throws IOException {
    Random random = new Random(1);
    byte[] noise = new byte[1024];
    for (int run = 0; run < runs; run++) {
      for (int row = 0; row < rows; row++) {
        random.nextBytes(noise);
        Value value = new Value.InMemory(ByteString.copyFrom(noise));
        engine.apply(List.of(new Change.Put(1, "bo", 1, row + "-" + run, value)));
      }
      engine.flush();
    }
  }

  private Set<Path> tableFiles() throws IOException {
    return MoreFiles.listFiles(data).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .collect(toSet());
  }

  @Test
  void cursorNamesOnlyAShownRowAndOnlyFitsItsOwnListing() throws IOException {
    try (RowEngine engine = open(data)) {
      engine.apply(
          List.of(put(1, "ann", 1, "a", ""), put(2, "ann", 3, "b", ""), put(3, "ann", 1, "c", "")));
      Page page = engine.list("ann", "", 1, subject -> 2);

      assertThat(RowKeys.key(Base64.getUrlDecoder().decode(page.next()))).isEqualTo("b");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> engine.list("bo", page.next(), 1, SHOW_ALL));
    }
  }

  @Test
  void closedEngineFailsInsteadOfCrashingAndLeavesNoLibrary() throws IOException {
    RowEngine engine = open(data);
    assertThat(data).isDirectoryNotContaining("glob:**librocksdb*");
    engine.close();

    assertThatIOException().isThrownBy(() -> engine.get("ann", "k", SHOW_ALL));
  }

  @Test
  void folderOfAnotherFormatIsAClearError() throws IOException {
    new QueueEngine(data).close();

    assertThatIOException().isThrownBy(() -> open(data)).withMessageContaining("format jobs-1");
  }
}
