package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static dev.cenotaph.engines.Rows.tombstones;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.EngineFiles;
import dev.cenotaph.engines.LendingLog;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The key-value engine, with most of its values in the write log's segments. */
class BorrowingKeyValueTest extends RowEngineContract {
  @TempDir Path root;
  @TempDir Path writeLog;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return LendingLog.feeding(new KeyValueEngine(folder), writeLog);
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
  void aValueIsNotWrittenAgainUntilAPurge() throws IOException {
    try (RowEngine engine = open(root)) {
      engine.apply(rows(1, 20));
      engine.flush();
      assertThat(EngineFiles.holding(root, value(7)))
          .singleElement()
          .asString()
          .contains(BorrowedSegments.FOLDER);

      engine.purge(purge(Throttle.NONE));
      assertThat(borrowed()).isEmpty();
    }
    try (RowEngine engine = open(root)) {
      assertThat(everyRow(engine)).containsExactlyInAnyOrderElementsOf(puts(rows(1, 20)));
    }
  }

  @Test
  void aValueThatIsBeingMovedUndoesNoLaterChange() throws IOException {
    Change.Put written = row(5, "s1");
    Change.Put staged = row(6, "s2");
    try (RowEngine engine = open(root)) {
      engine.apply(rows(1, 4));
      engine.flush();
      Io.Action changes =
          () -> {
            engine.apply(List.of(written, staged, new Change.Delete(7, "s3", 1, "k")));
            assertThat(engine.get("s1", "k", SHOW_ALL)).isPresent();
            assertThat(engine.get("s3", "k", SHOW_ALL)).isEmpty();
            engine.sweep(everyRowOf("s4"), 10);
          };
      long movedBytes = 4L * value(1).length();
      var changed = new AtomicBoolean();

      engine.purge(
          purge(
              new Throttle() {
                @Override
                public void rest() {}

                /** This comes between reading the values and writing them. */
                @Override
                public void wrote(long bytes) {
                  if (bytes == movedBytes && !changed.getAndSet(true)) {
                    Io.run(changes);
                  }
                }
              }));

      assertThat(changed).isTrue();
      assertThat(everyRow(engine)).containsExactlyInAnyOrder(written, staged);
    }
  }

  @Test
  void readsAndOverwritesGoOnThroughPurges() throws IOException {
    int subjects = 50;
    var stop = new AtomicBoolean();
    try (RowEngine engine = open(root)) {
      engine.apply(rows(1, subjects));
      Io.Action traffic =
          () -> {
            for (int offset = subjects + 1; !stop.get(); offset++) {
              engine.apply(List.of(row(offset, "s" + ((offset - 1) % subjects + 1))));
              for (int last = offset; last > offset - subjects; last -= 7) {
                String subject = "s" + ((last - 1) % subjects + 1);
                assertThat(readAll(1, at -> engine.list(subject, at, 1, SHOW_ALL)))
                    .containsExactly(row(last, subject));
              }
            }
          };
      var running = CompletableFuture.runAsync(() -> Io.run(traffic));
      try {
        for (int i = 0; i < 10; i++) {
          engine.purge(purge(Throttle.NONE));
        }
      } finally {
        stop.set(true);
        running.join();
      }
    }
  }

  @Test
  void rowsThatWereFlushedBeforeACrashStayWholeWhileTheyAreReplayed() throws IOException {
    try (RowEngine engine = open(root)) {
      engine.apply(rows(1, 100));
      engine.flush();
    }
    try (RowEngine engine = open(root)) {
      engine.apply(rows(10, 50));
      assertThat(everyRow(engine)).containsExactlyInAnyOrderElementsOf(puts(rows(1, 100)));
    }
  }

  @Test
  void aPurgeNeedsNoRoomForOverwrittenValues() throws IOException {
    try (RowEngine engine =
        LendingLog.feeding(new KeyValueEngine(root, () -> Room.SPARE_BYTES + 2000), writeLog)) {
      for (int offset = 1; offset <= 200; offset++) {
        engine.apply(List.of(row(offset, "ann")));
      }

      engine.purge(purge(Throttle.NONE));

      assertThat(borrowed()).isEmpty();
      assertThat(everyRow(engine)).containsExactly(row(200, "ann"));
    }
  }

  @Test
  void overwrittenValuesCannotFillTheDisk() throws IOException {
    try (RowEngine engine = open(root)) {
      Change.Put last = null;
      for (int offset = 1; offset <= 400; offset++) {
        last = put(offset, "ann", 1, "k", value(offset).repeat(60));
        engine.apply(List.of(last));
      }
      assertThat(borrowed()).hasSize(256);
      assertThat(everyRow(engine)).containsExactly(last);
    }
  }

  @Test
  void theCheckFailsForADamagedOrLostValueButNotForOneThatWasOverwritten() throws IOException {
    try (RowEngine engine = open(root)) {
      engine.apply(List.of(row(1, "ann"), row(2, "ann"), row(3, "bob")));
      engine.flush();
    }
    try (RowEngine engine = open(root)) {
      damage(value(1));
      engine.check();
      damage(value(2));
      assertThatIOException().isThrownBy(engine::check).withMessageContaining("is damaged");
    }
    Files.delete(borrowed().get(0));
    try (RowEngine engine = open(root)) {
      assertThatIOException().isThrownBy(engine::check).withMessageContaining("has lost");
    }
  }

  private void damage(String text) throws IOException {
    Path segment = borrowed().get(0);
    String bytes = Files.readString(segment, ISO_8859_1);
    Files.writeString(segment, bytes.replace(text, "x".repeat(text.length())), ISO_8859_1);
  }

  private static Purge purge(Throttle throttle) {
    return new Purge(0, tombstones(Map.of()), throttle);
  }

  private List<Path> borrowed() throws IOException {
    return MoreFiles.listFiles(root.resolve(BorrowedSegments.FOLDER));
  }

  private static List<Change.Put> everyRow(RowEngine engine) throws IOException {
    return readAll(100, at -> engine.scan(at, 100, SHOW_ALL));
  }

  private static List<Change> rows(int first, int last) {
    return IntStream.rangeClosed(first, last).<Change>mapToObj(i -> row(i, "s" + i)).toList();
  }

  private static List<Change.Put> puts(List<Change> rows) {
    return rows.stream().map(Change.Put.class::cast).toList();
  }

  private static Change.Put row(int offset, String subject) {
    return put(offset, subject, 1, "k", value(offset));
  }

  private static String value(int number) {
    return "This is long enough to be borrowed: " + number + ".";
  }
}
