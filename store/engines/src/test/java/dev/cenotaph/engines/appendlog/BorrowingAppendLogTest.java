package dev.cenotaph.engines.appendlog;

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
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The append log, with most of its values in the write log's segments. */
class BorrowingAppendLogTest extends RowEngineContract {
  @TempDir Path root;
  @TempDir Path writeLog;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return LendingLog.feeding(new AppendLogEngine(folder, 40), writeLog);
  }

  @Override
  protected RowEngine openForManyRows(Path folder) throws IOException {
    return LendingLog.feeding(new AppendLogEngine(folder), writeLog);
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayRecord.plant(folder, row);
  }

  @Override
  protected boolean appends() {
    return true;
  }

  @Test
  void aValueIsNotWrittenAgainUntilAPurge() throws IOException {
    try (RowEngine log = open(root)) {
      log.apply(rows("ann", 1, 20));
      log.flush();
      assertThat(EngineFiles.holding(root, value("ann", 7)))
          .singleElement()
          .asString()
          .contains(BorrowedSegments.FOLDER);

      log.purge(purgeThrough(20, Throttle.NONE));

      assertThat(borrowed(root)).isEmpty();
      assertThat(everyRow(log)).isEqualTo(rows("ann", 1, 20));
    }
  }

  @Test
  void theLongestIdsAndTheHighestNumbersFit() throws IOException {
    List<Change> rows =
        List.of(
            put(1, "a", 1, "k", value("a", 1)),
            put(1L << 50, "s".repeat(128), Long.MAX_VALUE, "k".repeat(128), "v".repeat(1 << 20)));
    try (RowEngine log = open(root)) {
      log.apply(rows);
      log.flush();
    }
    try (RowEngine log = open(root)) {
      assertThat(everyRow(log)).isEqualTo(rows);
    }
  }

  @Test
  void aPurgeGivesSegmentsBackAsItGoes() throws IOException {
    List<Integer> held = new ArrayList<>();
    try (RowEngine log = open(root)) {
      log.apply(rows("ann", 1, 400));
      log.flush();
      log.purge(purgeThrough(400, () -> held.add(Io.call(() -> borrowed(root)).size())));
    }
    assertThat(held.get(held.size() - 1)).isLessThan(held.get(0) / 3);
  }

  @Test
  void segmentsThatACrashLeftWithNoRowGoAtTheNextStart() throws IOException {
    List<Path> flushed;
    try (RowEngine log = open(root)) {
      log.apply(rows("ann", 1, 10));
      log.flush();
      flushed = borrowed(root);
      log.apply(rows("ann", 11, 200));
    }
    open(root).close();
    assertThat(borrowed(root)).isEqualTo(flushed);
  }

  @Test
  void aSnapshotGainsNothingThatTheLogTakesLater() throws IOException {
    try (RowEngine log = open(root.resolve("live"))) {
      log.apply(rows("ann", 1, 3));
      log.snapshot(root.resolve("copy"));
      log.apply(rows("bob", 4, 5));
    }
    assertThat(EngineFiles.holding(root.resolve("copy"), value("bob", 4))).isEmpty();
  }

  @Test
  void aDamagedValueFailsItsReadButNotItsErasure() throws IOException {
    try (RowEngine log = open(root)) {
      log.apply(rows("ann", 1, 3));
      log.apply(rows("bob", 4, 6));
      Path segment = borrowed(root).get(0);
      String bytes = Files.readString(segment, ISO_8859_1);
      Files.writeString(segment, bytes.replace(value("ann", 2), value("ann", 9)), ISO_8859_1);

      assertThatIOException()
          .isThrownBy(() -> log.list("ann", "", 10, SHOW_ALL))
          .withMessageContaining(segment + " is damaged");
      assertThatIOException().isThrownBy(log::check);
      assertThat(log.sweep(everyRowOf("ann"), 10)).containsExactly(Swept.done(3));
      log.flush();
      log.purge(purgeThrough(6, Throttle.NONE));
      assertThat(everyRow(log)).isEqualTo(rows("bob", 4, 6));
    }
  }

  @Test
  void aLostSegmentFailsTheCheck() throws IOException {
    try (RowEngine log = open(root)) {
      log.apply(rows("ann", 1, 100));
      log.flush();
    }
    for (Path segment : borrowed(root)) {
      Path aside = Files.move(segment, writeLog.resolve("aside"));
      try (RowEngine log = open(root)) {
        assertThatIOException().isThrownBy(log::check);
      }
      Files.move(aside, segment);
    }
  }

  private static Purge purgeThrough(long offset, Throttle throttle) {
    return new Purge(offset, tombstones(Map.of()), throttle);
  }

  private static List<Path> borrowed(Path folder) throws IOException {
    return MoreFiles.listFiles(folder.resolve(BorrowedSegments.FOLDER));
  }

  private static List<Change.Put> everyRow(RowEngine log) throws IOException {
    return readAll(100, at -> log.scan(at, 100, SHOW_ALL));
  }

  private static List<Change> rows(String subject, int first, int last) {
    return IntStream.rangeClosed(first, last)
        .<Change>mapToObj(i -> put(i, subject, 1, "k", value(subject, i)))
        .toList();
  }

  private static String value(String subject, int number) {
    return "This is long enough to be borrowed: " + subject + number + ".";
  }
}
