package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The engines that keep several rows of one key find them another way once a subject is large. */
class LargeSubjectTest {
  @TempDir Path root;
  private final Random random = new Random(1);
  private final ListMultimap<String, Long> offsets = ArrayListMultimap.create();
  private long offset;

  @ParameterizedTest
  @EnumSource(names = {"APPEND_LOG", "QUEUE"})
  void getsAndDeletesAgreeWithAModel(StoreKind kind) throws IOException {
    for (int start = 0; start < 3; start++) {
      try (RowEngine engine = Engines.of(kind).open(root)) {
        for (int round = 0; round < 10; round++) {
          engine.apply(changes(700));
          for (int i = 0; i < 100; i++) {
            String key = key();
            assertThat(engine.get("whale", key, SHOW_ALL).map(StoredRow::offset).orElse(null))
                .isEqualTo(Iterables.getLast(offsets.get(key), null));
          }
        }
        assertThat(engine.verifier().count(everyRowOf("whale"))).containsExactly(offsets.size());
        engine.flush();
      }
    }
  }

  private List<Change> changes(int count) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String key = key();
      changes.add(put(++offset, "other", 1, key, ""));
      if (random.nextInt(key.equals("hot") ? 500 : 10) == 0) {
        changes.add(new Change.Delete(++offset, "whale", 1, key));
        offsets.removeAll(key);
      } else {
        changes.add(put(++offset, "whale", 1, key, ""));
        offsets.put(key, offset);
      }
    }
    return changes;
  }

  private String key() {
    return random.nextInt(5) == 0 ? "hot" : "k" + random.nextInt(3000);
  }

  /** A split removes what such a scan reports in one task of the engine loop. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void sheddingOneRemovesNoMoreInAStepThanWasScanned(StoreKind kind) throws IOException {
    try (RowEngine engine = Engines.of(kind).open(root)) {
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < 3000; i++) {
        changes.add(put(++offset, i % 100 == 0 ? "other" : "whale", 1, "k" + i, "text"));
      }
      engine.apply(changes);

      RowScan scan = engine.shed("whale"::equals, Throttle.NONE);
      String cursor = "";
      do {
        RowScan.Stretch stretch = scan.scan(cursor, 100);
        assertThat(
                scan.remove(
                    stretch.rows().stream().filter(row -> row.subject().equals("whale")).toList()))
            .isLessThanOrEqualTo(200);
        cursor = stretch.next();
      } while (!cursor.isEmpty());

      assertThat(engine.verifier().count(everyRowOf("whale"))).containsExactly(0);
      assertThat(engine.verifier().count(everyRowOf("other"))).containsExactly(30);
    }
  }
}
