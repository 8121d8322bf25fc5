package dev.cenotaph.engines.appendlog;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static dev.cenotaph.engines.Rows.tombstones;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Lists;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.SharedHeap;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendLogEngineTest extends RowEngineContract {
  @TempDir Path root;

  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new AppendLogEngine(folder, 40);
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayRecord.plant(folder, row);
  }

  @Override
  protected RowEngine openForManyRows(Path folder) throws IOException {
    return new AppendLogEngine(folder);
  }

  @Override
  protected boolean appends() {
    return true;
  }

  @Test
  void aSegmentIsSealedWhenItsIndexHasItsShareOfTheHeap() throws IOException {
    List<SharedHeap.Share> others =
        Stream.generate(SegmentFolder.INDEXES::join).limit(10_000).toList();
    try (RowEngine log = openForManyRows(root)) {
      for (List<Integer> batch :
          Lists.partition(IntStream.rangeClosed(1, 60_000).boxed().toList(), 1000)) {
        log.apply(
            batch.stream().<Change>map(i -> put(i, "s".repeat(100) + i, 1, "k", "")).toList());
      }
      log.flush();

      assertThat(root.resolve("1.index")).exists();
    } finally {
      others.forEach(SharedHeap.Share::close);
    }
  }

  @Test
  void snapshotLinksALargeLastSegmentAndSeesNothingWrittenLater() throws IOException {
    String value = "x".repeat(1 << 20);
    try (RowEngine log = open(root.resolve("live"))) {
      log.apply(
          IntStream.rangeClosed(1, 17).<Change>mapToObj(i -> put(i, "s", 1, "k", value)).toList());
      log.snapshot(root.resolve("copy"));
      log.apply(List.of(put(18, "s", 1, "k", "later")));
      log.flush();
    }

    assertThat(Files.isSameFile(root.resolve("live/1.records"), root.resolve("copy/1.records")))
        .isTrue();
    try (RowEngine copy = open(root.resolve("copy"));
        RowEngine log = open(root.resolve("live"))) {
      assertThat(copy.verifier().count(everyRowOf("s"))).containsExactly(17);
      assertThat(log.verifier().count(everyRowOf("s"))).containsExactly(18);
    }
  }

  @Test
  void aPurgeGivesUpBeforeItFillsTheDisk() throws IOException {
    var freeBytes = new AtomicLong(Room.SPARE_BYTES + 10_000);
    var purge = new Purge(2, tombstones(Map.of("ann", 2L)), Throttle.NONE);
    try (RowEngine log = new AppendLogEngine(root, 40, freeBytes::get)) {
      log.apply(List.of(put(1, "ann", 1, "k", "hers"), put(2, "bob", 1, "k", "x".repeat(20_000))));
      log.sweep(everyRowOf("ann"), 10);
      log.flush();

      assertThatIOException().isThrownBy(() -> log.purge(purge)).withMessageContaining("No space");
      log.apply(List.of(put(3, "bob", 1, "k", "more")));
      freeBytes.addAndGet(20_000);
      log.purge(purge);

      assertThat(log.verifier().count(everyRowOf("bob"))).containsExactly(2);
    }
  }

  @Test
  void listingsAreInOffsetOrderAndStartAfterAnyOffset() throws IOException {
    try (RowEngine log = open(root)) {
      log.apply(
          IntStream.rangeClosed(1, 200)
              .<Change>mapToObj(i -> put(2L * i, "s" + i % 2, 1, "k", ""))
              .toList());
      log.flush();

      assertThat(log.scan("157", 3, SHOW_ALL).rows())
          .map(StoredRow::offset)
          .containsExactly(158L, 160L, 162L);
      assertThat(log.list("s0", "156", 3, SHOW_ALL).rows())
          .map(StoredRow::offset)
          .containsExactly(160L, 164L, 168L);
    }
  }

  @Test
  void largeAndSmallSubjectsAreFoundInSealedSegments() throws IOException {
    List<Change> rows =
        IntStream.rangeClosed(1, 24_000)
            .<Change>mapToObj(i -> put(i, i % 2 == 0 ? "whale" : "s" + i, 1, "k", "v"))
            .toList();
    try (RowEngine log = new AppendLogEngine(root, 5000)) {
      log.apply(rows);
      log.flush();
    }
    try (RowEngine log = new AppendLogEngine(root, 5000)) {
      assertThat(readAll(700, at -> log.list("whale", at, 700, SHOW_ALL))).hasSize(12_000);
      for (int chunk = 0; chunk < 12; chunk++) {
        assertThat(Swept.rows(log.sweep(everyRowOf("whale"), 1000))).containsExactly(1000);
      }
      assertThat(log.verifier().count(everyRowOf("whale"))).containsExactly(0);
      List<Target> others =
          IntStream.range(0, 12_000).mapToObj(i -> new Target("s" + (2 * i + 1), 1)).toList();
      assertThat(log.verifier().count(others)).containsOnly(1);
    }
  }

  @Test
  void tornTailAfterTheLastFlushIsDropped() throws IOException {
    writeAndFlush(10);
    Files.write(root.resolve("1.records"), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);

    try (RowEngine log = open(root)) {
      log.apply(List.of(put(11, "ann", 1, "k", "v")));
      assertThat(readAll(100, at -> log.scan(at, 100, SHOW_ALL))).hasSize(11);
    }
  }

  @Test
  void crashAfterASnapshotLeavesItsLinkedSegmentsWhole() throws IOException {
    Path live = root.resolve("live");
    try (RowEngine log = open(live)) {
      log.apply(annsRows(1, 10));
      log.flush();
      log.apply(annsRows(11, 100));
      log.snapshot(root.resolve("copy"));
    }
    open(live).close();

    try (RowEngine copy = open(root.resolve("copy"))) {
      assertThat(copy.verifier().count(everyRowOf("ann"))).containsExactly(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.records", "1.index", "81.records", "manifest"})
  void damageIsAnErrorAndNeverALowCount(String name) throws IOException {
    writeAndFlush(100);
    byte[] bytes = Files.readAllBytes(root.resolve(name));
    bytes[bytes.length - 5] ^= 1;
    Files.write(root.resolve(name), bytes);

    assertThatIOException()
        .isThrownBy(this::openAndCount)
        .withMessageContaining(name + " is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.records", "1.index", "manifest"})
  void unknownFormatIsRefused(String name) throws IOException {
    writeAndFlush(100);
    byte[] bytes = Files.readAllBytes(root.resolve(name));
    bytes[FileHeader.BYTES - 1] = 9;
    Files.write(root.resolve(name), bytes);

    assertThatIOException().isThrownBy(this::openAndCount).withMessageContaining("has format 9");
  }

  @Test
  void segmentsWithoutAManifestAreNotTakenForANewStore() throws IOException {
    writeAndFlush(10);
    Files.delete(root.resolve("manifest"));

    assertThatIOException().isThrownBy(this::openAndCount).withMessageContaining("manifest");
    assertThat(root.resolve("1.records")).exists();
  }

  @Test
  void replayOfAnotherLogIsNotDroppedInSilence() throws IOException {
    writeAndFlush(10);
    try (RowEngine log = open(root)) {
      assertThatIllegalStateException()
          .isThrownBy(() -> log.apply(List.of(put(5, "bo", 1, "k", "v"))));
    }
  }

  private static List<Change> annsRows(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .<Change>mapToObj(i -> put(i, "ann", 1, "k", "value"))
        .toList();
  }

  private void writeAndFlush(int rows) throws IOException {
    try (RowEngine log = open(root)) {
      log.apply(annsRows(1, rows));
      log.flush();
    }
  }

  private void openAndCount() throws IOException {
    try (RowEngine log = open(root)) {
      log.verifier().count(everyRowOf("ann"));
    }
  }
}
