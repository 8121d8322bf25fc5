package dev.cenotaph.engines.search;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.TextSearch;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchEngineTest extends RowEngineContract {
  @TempDir Path root;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new SearchEngine(folder);
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayDocument.plant(folder, row);
  }

  @Override
  protected boolean appends() {
    return false;
  }

  @Test
  void aPrefixSearchLeavesTheSharedThreads() throws IOException {
    try (TextSearch engine = new SearchEngine(root)) {
      engine.apply(List.of(put(1, "ann", 1, "a", "Overdue invoice")));

      assertThatThrownBy(() -> engine.search("inv*", "", 1, SHOW_ALL, WorkBudget.oneStep()))
          .isInstanceOf(WorkBudget.Overrun.class);
      assertThat(engine.search("invoice", "", 1, SHOW_ALL, WorkBudget.oneStep()).rows()).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      value = {
        "invoice = a b",
        "INVOICE overdue = a",
        "overdue | zürich = a c",
        "invoice -overdue = b",
        "stat* = c",
        "\"paid in march\" = b",
        "\"march paid\" = ''",
        "(paid | overdue) march = a b",
        "subject:ann = ''",
        "ann = ''",
        "invoice) ( = a b",
      })
  void queriesReachTextAndNothingElse(String query, String keys) throws IOException {
    try (TextSearch engine = new SearchEngine(root)) {
      engine.apply(
          List.of(
              put(1, "ann", 1, "a", "Overdue invoice, March"),
              put(2, "bo", 1, "b", "Invoice paid in March"),
              put(3, "cy", 1, "c", "Statement from Zürich")));

      assertThat(engine.search(query, "", 10, SHOW_ALL).rows())
          .map(StoredRow::key)
          .containsExactlyInAnyOrderElementsOf(Splitter.on(' ').omitEmptyStrings().split(keys));
    }
  }

  @Test
  void queryWithNoWordOrTooLongIsRefused() throws IOException {
    try (TextSearch engine = new SearchEngine(root)) {
      for (String query : List.of("", " ", "()", "!?", "a ".repeat(200))) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> engine.search(query, "", 10, SHOW_ALL).rows());
      }
      assertThat(engine.search("(".repeat(127) + "a" + ")".repeat(127), "", 10, SHOW_ALL).rows())
          .isEmpty();
      assertThat(engine.search("-a|b ".repeat(51), "", 10, SHOW_ALL).rows()).isEmpty();
    }
  }

  @Test
  void hiddenRowsTakeNoPlaceAmongTheBest() throws IOException {
    try (TextSearch engine = new SearchEngine(root)) {
      engine.apply(
          List.of(
              put(1, "ann", 1, "a", "tax tax tax"),
              put(2, "bo", 1, "b", "tax is mentioned once in a longer text"),
              put(3, "cy", 1, "c", "tax tax again")));

      assertThat(engine.search("tax", "", 1, SHOW_ALL).rows())
          .map(StoredRow::key)
          .containsExactly("a");
      assertThat(engine.search("tax", "", 1, subject -> subject.equals("ann") ? 1 : 0).rows())
          .map(StoredRow::key)
          .containsExactly("c");
    }
  }

  @ParameterizedTest
  @CsvSource({"tax", "tax | due", "tax due"})
  void theBestFewAreTheStartOfTheWholeRanking(String query) throws IOException {
    Random random = new Random(1);
    ReadFilter withoutAnn = subject -> subject.equals("ann") ? 1 : 0;
    try (TextSearch engine = new SearchEngine(root)) {
      for (int row = 1; row <= 900; row++) {
        String text = "tax ".repeat(1 + random.nextInt(9)) + "due ".repeat(1 + random.nextInt(9));
        engine.apply(List.of(put(row, row % 3 == 0 ? "ann" : "bob", 1, "k" + row, text)));
        if (row % 400 == 0) {
          engine.flush();
        }
      }
      List<String> all =
          engine.search(query, "", 1000, withoutAnn).rows().stream().map(StoredRow::key).toList();
      assertThat(all).hasSize(600);
      assertThat(engine.search(query, "", 25, withoutAnn).rows())
          .map(StoredRow::key)
          .isEqualTo(all.subList(0, 25));
    }
  }

  @Test
  void overwrittenWordsNoLongerMatch() throws IOException {
    try (TextSearch engine = new SearchEngine(root)) {
      engine.apply(List.of(put(1, "ann", 1, "a", "draft"), put(2, "ann", 1, "a", "final")));

      assertThat(engine.search("draft", "", 10, SHOW_ALL).rows()).isEmpty();
      assertThat(engine.search("final", "", 10, SHOW_ALL).rows()).hasSize(1);
    }
  }

  @Test
  void wordsLeftWithoutTheirRowAreCountedAndSwept() throws IOException {
    try (RowEngine engine = open(root)) {
      engine.apply(List.of(put(1, "ann", 1, "a", "secret")));
      engine.flush();
    }
    try (RowEngine rowsAlone = new KeyValueEngine(root.resolve("rows"))) {
      rowsAlone.sweep(everyRowOf("ann"), 10);
      rowsAlone.flush();
    }
    try (RowEngine engine = open(root)) {
      assertThat(engine.verifier().count(everyRowOf("ann"))).containsExactly(1);
      engine.sweep(everyRowOf("ann"), 10);
      assertThat(engine.verifier().count(everyRowOf("ann"))).containsExactly(0);
    }
  }

  @Test
  void aMatchIsNotMissedWhenAnEarlierPagesRowChanges() throws IOException {
    try (SearchEngine engine = new SearchEngine(root)) {
      putLargeContracts(engine, 6);
      Page first = engine.search("contract", "", 10, SHOW_ALL);
      assertThat(first.next()).isNotEmpty();
      engine.apply(List.of(put(7, "ann", 1, first.rows().get(0).key(), "void")));
      Page second = engine.search("contract", first.next(), 10, SHOW_ALL);
      assertThat(second.next()).isEmpty();
      List<String> keys =
          Stream.concat(first.rows().stream(), second.rows().stream()).map(StoredRow::key).toList();

      assertThat(keys).containsExactlyInAnyOrder("k1", "k2", "k3", "k4", "k5", "k6");
    }
  }

  @Test
  void aMatchThatIsRewrittenBetweenPagesIsGivenOnceAndDisplacesNone() throws IOException {
    try (SearchEngine engine = new SearchEngine(root)) {
      putLargeContracts(engine, 12);
      List<String> keys = new ArrayList<>();
      long offset = 12;
      String cursor = "";
      do {
        Page page = engine.search("contract", cursor, 12, SHOW_ALL);
        for (StoredRow row : page.rows()) {
          keys.add(row.key());
          String text = ++offset % 2 == 0 ? "contract contract" : "a longer contract";
          engine.apply(List.of(put(offset, "ann", 1, row.key(), text)));
        }
        cursor = page.next();
      } while (!cursor.isEmpty());

      assertThat(keys).hasSize(12).doesNotHaveDuplicates();
    }
  }

  @Test
  void aMatchThatIsRewrittenBeforeItsPageIsStillGiven() throws IOException {
    try (SearchEngine engine = new SearchEngine(root)) {
      putLargeContracts(engine, 6);
      Page first = engine.search("contract", "", 10, SHOW_ALL);
      assertThat(first.rows()).extracting(StoredRow::key).doesNotContain("k6");
      engine.apply(List.of(put(7, "ann", 1, "k6", "a new contract")));

      assertThat(engine.search("contract", first.next(), 10, SHOW_ALL).rows())
          .extracting(StoredRow::key)
          .containsExactly("k6");
    }
  }

  @Test
  void aSearchRefusesACursorThatIsCutShortOrMadeUp() throws IOException {
    try (SearchEngine engine = new SearchEngine(root)) {
      putLargeContracts(engine, 6);
      String cursor = engine.search("contract", "", 10, SHOW_ALL).next();

      for (String bad : List.of(cursor.substring(0, 4), cursor + "AAAA", "5", "?")) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> engine.search("contract", bad, 10, SHOW_ALL))
            .withMessageContaining("not one that a search gave");
      }
    }
  }

  /** The hashes of these two keys begin with the same 42 bits. */
  @Test
  void aCursorTellsApartRowsWhoseHashesBeginAlike() {
    var given = new StoredRow(1, "ann", 1, "k891574", put(1, "ann", 1, "", "").value(), 0);
    SearchCursor cursor = SearchCursor.parse("").after(List.of(given));

    assertThat(cursor.awaits(new Documents.Source("ann", "k980324", 1, 2))).isTrue();
  }

  @Test
  void aPurgeFailsWhileAnOldFileCannotBeDeleted() throws IOException {
    try (SearchEngine engine = new SearchEngine(root)) {
      engine.apply(List.of(put(1, "ann", 1, "k", "zqmarker")));
      engine.flush();
      // Not even root can delete a folder that is not empty.
      Path segment = root.resolve("text/_0.cfs");
      Path aside = Files.move(segment, root.resolve("aside"));
      Path blocker = Files.move(aside, Files.createDirectory(segment).resolve("bytes"));
      engine.sweep(everyRowOf("ann"), 10);
      engine.flush();
      Purge purge = new Purge(1, Rows.tombstones(Map.of("ann", 2L)), Throttle.NONE);

      assertThatIOException().isThrownBy(() -> engine.purge(purge)).withMessageContaining("_0.cfs");

      Files.delete(blocker);
      engine.purge(purge);
      assertThat(segment).doesNotExist();
    }
  }

  private static void putLargeContracts(SearchEngine engine, int count) throws IOException {
    for (int n = 1; n <= count; n++) {
      engine.apply(List.of(put(n, "ann", 1, "k" + n, "contract" + " ".repeat(1_000_000))));
    }
  }

  @Test
  void matchesThatDoNotFitInAPageFollowItsCursor(@TempDir Path folder) throws IOException {
    try (SearchEngine engine = new SearchEngine(folder)) {
      putLargeContracts(engine, 12);
      List<String> keys = new ArrayList<>();
      String cursor = "";
      do {
        Page page = engine.search("contract", cursor, 11, SHOW_ALL);
        page.rows().forEach(row -> keys.add(row.key()));
        cursor = page.next();
      } while (!cursor.isEmpty());

      assertThat(keys).hasSize(11).doesNotHaveDuplicates();
    }
  }
}
