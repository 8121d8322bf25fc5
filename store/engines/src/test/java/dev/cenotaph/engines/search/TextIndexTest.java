package dev.cenotaph.engines.search;

import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.tombstones;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without the rows, which would hide a document that should have gone. */
class TextIndexTest {
  @TempDir Path folder;

  @Test
  void overwritesAcrossFullBuffersLeaveOneDocumentInASoundIndex() throws IOException {
    int keys = Buffer.MAX_DOCUMENTS + 100;
    try (TextIndex index = new TextIndex(folder)) {
      index.apply(
          IntStream.range(0, 2 * keys)
              .<Change>mapToObj(
                  i -> put(i + 1, "ann", 1, "k" + i % keys, i < keys ? "old text" : "new n" + i))
              .toList());
      index.commit();

      assertThat(index.count(everyRowOf("ann"), WorkBudget.unlimited())).containsExactly(keys);
      assertThat(index.search("old", best(10))).isEmpty();
      assertThat(index.search("\"new n" + keys + "\"", best(10)))
          .containsExactly(new Documents.Source("ann", "k0", 1, keys + 1));
    }
    try (Directory directory = FSDirectory.open(folder);
        CheckIndex check = new CheckIndex(directory)) {
      assertThat(check.checkIndex().clean).isTrue();
    }
  }

  @Test
  void queriesFindTheSameRowsWhereverTheirDocumentsAre() throws IOException {
    List<String> words = List.of("tax", "taxes", "due", "paid", "zürich", "unmistakable");
    List<String> queries =
        List.of(
            "tax", "tax*", "z*", "due -paid", "-due", "\"tax due\"", "unmistakable | paid", "no");
    Random random = new Random(1);
    try (TextIndex mixed = new TextIndex(folder.resolve("mixed"));
        TextIndex indexed = new TextIndex(folder.resolve("indexed"))) {
      for (int round = 0, offset = 0; round < 12; round++) {
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
          String subject = "s" + random.nextInt(12);
          String key = "k" + random.nextInt(5);
          String text =
              random
                  .ints(random.nextInt(5), 0, words.size())
                  .mapToObj(words::get)
                  .collect(joining(" "));
          changes.add(
              random.nextInt(10) == 0
                  ? new Change.Delete(++offset, subject, 1, key)
                  : put(++offset, subject, 1, key, text));
        }
        for (TextIndex index : List.of(mixed, indexed)) {
          index.apply(changes);
          index.sweep(everyRowOf("s" + round), Integer.MAX_VALUE);
        }
        indexed.catchUp();

        for (String query : queries) {
          assertThat(mixed.search(query, best(100)))
              .as("%s in round %s", query, round)
              .containsExactlyInAnyOrderElementsOf(indexed.search(query, best(100)));
        }
        if (round % 3 == 2) {
          mixed.catchUp();
        }
      }
      assertThat(indexed.search("tax*", best(100))).hasSizeGreaterThan(10);
    }
  }

  @Test
  void removalsReachDocumentsOnTheirWayIntoTheIndex() throws IOException {
    int subjects = 3000;
    try (TextIndex index = new TextIndex(folder)) {
      AtomicBoolean done = new AtomicBoolean();
      Runnable sealing =
          () -> {
            while (!done.get()) {
              index.catchUp();
            }
          };
      var sealer = CompletableFuture.runAsync(sealing, task -> new Thread(task).start());
      try {
        for (int i = 0, offset = 0; i < subjects; i++) {
          index.apply(
              List.of(
                  put(++offset, "s" + i, 1, "k", "gone"),
                  put(++offset, "kept", 1, "k" + i, "gone"),
                  new Change.Delete(++offset, "kept", 1, "k" + (i - 5)),
                  put(++offset, "kept", 1, "k" + (i - 5), "again")));
          index.sweep(everyRowOf("s" + (i - 5)), Integer.MAX_VALUE);

          assertThat(index.count(everyRowOf("s" + (i - 5)), WorkBudget.unlimited()))
              .containsExactly(0);
          assertThat(index.count(everyRowOf("s" + Math.max(0, i - 4)), WorkBudget.unlimited()))
              .containsExactly(1);
        }
      } finally {
        done.set(true);
        sealer.join();
      }
      assertThat(index.search("gone", best(2 * subjects))).hasSize(10);
      assertThat(index.search("again", best(2 * subjects))).hasSize(subjects);
    }
  }

  @Test
  void aQueryThatNamesTooMuchOfTheBufferHasItIndexedInstead() throws IOException {
    try (TextIndex index = new TextIndex(folder, 10_000)) {
      index.apply(List.of(put(1, "ann", 1, "k", "rare" + " 0".repeat(500_000))));
      Documents.Source row = new Documents.Source("ann", "k", 1, 1);
      assertThat(index.search("rare", best(10))).containsExactly(row);

      var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = thread.getCurrentThreadAllocatedBytes();
      assertThat(index.search("0", best(10))).containsExactly(row);
      assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(5_000_000);
    }
  }

  @Test
  void aPurgeGivesUpWhileAnotherRewriteHasTheRoom() throws IOException {
    var purge = new Purge(2, tombstones(Map.of("ann", 2L)), Throttle.NONE);
    Room another = new Room(() -> Long.MAX_VALUE);
    try (TextIndex index = new TextIndex(folder)) {
      index.apply(List.of(put(1, "ann", 1, "k", "hers"), put(2, "bob", 1, "k", "his")));
      index.commit();
      index.sweep(everyRowOf("ann"), Integer.MAX_VALUE);

      another.use(
          Long.MAX_VALUE / 2,
          "fill the disk",
          () ->
              assertThatIOException()
                  .isThrownBy(() -> index.purge(purge))
                  .withMessageContaining("No space left"));

      index.purge(purge);
      assertThat(index.search("his", best(10))).hasSize(1);
    }
  }

  private static Queries.Wanted best(int limit) {
    return new Queries.Wanted(limit, Rows.SHOW_ALL, any -> true, WorkBudget.unlimited());
  }

  @Test
  void aSweepRemovesOnlySoManyDocumentsAndSaysThatMoreAreLeft(@TempDir Path root)
      throws IOException {
    try (TextIndex index = new TextIndex(root)) {
      index.apply(List.of(put(1, "ann", 1, "a", "x"), put(2, "ann", 1, "b", "x")));
      index.catchUp();

      assertThat(index.sweep(everyRowOf("ann"), 1)).hasSize(1);
      assertThat(index.count(everyRowOf("ann"), WorkBudget.unlimited())).containsExactly(1);
      assertThat(index.sweep(everyRowOf("ann"), 1)).isEmpty();
    }
  }
}
