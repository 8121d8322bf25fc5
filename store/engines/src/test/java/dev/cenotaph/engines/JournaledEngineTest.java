package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.engines.search.SearchEngine;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Closing the key-value engine drops all that it has not flushed, as a crash would. */
class JournaledEngineTest {
  @TempDir Path folder;
  private final List<Change> log = new ArrayList<>();
  private JournaledEngine engine;
  private Io.Action beforeFlush = () -> {};
  private Io.Action afterFlush = () -> {};

  @BeforeEach
  void open() throws IOException {
    engine = JournaledEngine.open(folder.resolve("data"), this::observed);
  }

  @AfterEach
  void close() throws IOException {
    engine.close();
  }

  @Test
  void committedSweepSurvivesACrashWithoutAFlush() throws IOException {
    write("ann", 1);
    checkpoint();
    engine.sweep(everyRowOf("ann"), 10);
    engine.commit(Positions.of(1));

    crash();

    assertThat(count("ann")).isZero();
    assertThat(engine.progress()).isEqualTo(Positions.of(1));
    assertThat(engine.marker()).isEqualTo(new LogMarker(7, 1));
  }

  /** The row looks like one of an unflushed sweep, so the restart removes it with no lapse. */
  @Test
  void aRowPlantedAfterASweepOutlivesARestartForAPatrolToRecord() throws IOException {
    write("ann", 1);
    engine.sweep(everyRowOf("ann"), 10);
    engine.commit(Positions.of(1));
    engine.rows().apply(List.of(put(9, "ann", 1, "planted", "text")));
    engine.rows().flush();
    assertThat(count("ann")).isOne();

    crash();

    long left = count("ann");
    KnownBug.expectedToFail("L24", () -> assertThat(left).isOne());
  }

  @Test
  void relabellingKeepsTheOffsetAndTheSweepsSinceTheCheckpoint() throws IOException {
    write("ann", 1);
    checkpoint();
    write("bo", 1);
    engine.sweep(everyRowOf("ann"), 10);
    engine.commit(Positions.of(1));
    engine.relabel(8);

    crash();
    replay();

    assertThat(engine.marker()).isEqualTo(new LogMarker(8, 1));
    assertThat(count("ann")).isZero();
    assertThat(count("bo")).isOne();
  }

  @Test
  void relabellingWaitsForNoCheckpointOrBackup() throws Exception {
    write("ann", 1);
    checkpoint();
    // Both hold the engine's monitor for as long as they take.
    JournaledEngine busy = engine;
    synchronized (busy) {
      CompletableFuture.runAsync(() -> Io.run(() -> engine.relabel(8))).get(1, TimeUnit.MINUTES);
    }
    assertThat(engine.marker()).isEqualTo(new LogMarker(8, 1));
  }

  @Test
  void sweepThatFoundNothingStillCoversAnUnflushedDelete() throws IOException {
    write("ann", 1);
    checkpoint();
    engine.rows().apply(List.of(new Change.Delete(2, "ann", 1, "k1")));
    assertThat(engine.sweep(everyRowOf("ann"), 10)).containsExactly(0);
    engine.commit(Positions.of(1));

    crash();

    assertThat(count("ann")).isZero();
  }

  @Test
  void sweepCommittedAfterACheckpointSparesReopenedRowsBeforeItsMarker() throws IOException {
    engine.sweep(everyRowOf("ann"), 10);
    write("ann", 3);
    checkpoint();
    engine.commit(Positions.of(1));

    crash();
    replay();

    assertThat(count("ann")).isOne();
  }

  @Test
  void sweepAndReopenDuringACheckpointLeaveOnlyTheNewRow() throws IOException {
    write("ann", 1);
    beforeFlush =
        () -> {
          engine.sweep(everyRowOf("ann"), 10);
          engine.commit(Positions.of(1));
          write("ann", 3);
        };
    checkpoint();

    crash();
    assertThat(count("ann")).as("the redone sweep takes the new row too").isZero();
    replay();

    assertThat(engine.rows().list("ann", "", 10, Rows.SHOW_ALL).rows())
        .extracting(StoredRow::generation)
        .containsExactly(3L);
  }

  @Test
  void commitDuringACheckpointThatFailsStillCoversEarlierSweeps() throws IOException {
    write("ann", 1);
    checkpoint();
    engine.sweep(everyRowOf("ann"), 10);
    beforeFlush =
        () -> {
          engine.commit(Positions.of(1));
          throw new IOException("power cut");
        };
    assertThatThrownBy(this::checkpoint).hasMessage("power cut");

    crash();

    assertThat(engine.progress()).isEqualTo(Positions.of(1));
    assertThat(count("ann")).isZero();
  }

  @Test
  void backupHasTheProgressFromBeforeItsFirstByte() throws IOException {
    write("ann", 1);
    engine.commit(Positions.of(1));
    afterFlush =
        () -> {
          engine.sweep(everyRowOf("ann"), 10);
          engine.commit(Positions.of(1, 2));
        };
    engine.snapshot(folder.resolve("backup"), new LogMarker(7, 1));
    engine.close();

    assertThat(JournaledEngine.markerOf(folder.resolve("backup"))).isEqualTo(new LogMarker(7, 1));
    engine = JournaledEngine.open(folder.resolve("backup"), KeyValueEngine::new);
    assertThat(count("ann")).isOne();
    assertThat(engine.progress()).isEqualTo(Positions.of(1));
  }

  @Test
  void bulkCommitIsRedoneWholeAndDroppedByACheckpoint() throws IOException {
    List<Target> targets =
        IntStream.range(0, 40_000).mapToObj(i -> new Target("s" + i, 2)).toList();
    targets.forEach(target -> log.add(put(log.size() + 1, target.subject(), 1, "k", "")));
    engine.rows().apply(log);
    checkpoint();
    engine.sweep(targets, 10);
    engine.commit(Positions.range(1, 40_000));

    crash();
    assertThat(engine.rows().verifier().count(targets)).containsOnly(0);
    checkpoint();
    crash();

    assertThat(engine.rows().verifier().count(targets)).containsOnly(0);
    assertThat(engine.progress()).isEqualTo(Positions.range(1, 40_000));
    assertThat(folder.resolve("data/sweeps").toFile().list()).containsExactly("journal-3");
    assertThat(engine.journalBytes()).isLessThan(100);
  }

  @Test
  void damageRewindsTheProgressToWhatIsWhole() throws IOException {
    engine.commit(Positions.of(1));
    engine.sweep(everyRowOf("ann"), 10);
    beforeFlush =
        () -> {
          engine.commit(Positions.of(1, 2));
          throw new IOException("power cut");
        };
    assertThatThrownBy(this::checkpoint).hasMessage("power cut");
    Path older = folder.resolve("data/sweeps/journal-1");
    byte[] bytes = Files.readAllBytes(older);
    Files.write(older, Arrays.copyOf(bytes, bytes.length - 1));

    crash();

    assertThat(engine.progress()).isEqualTo(Positions.of(1));
  }

  @Test
  void laterFormatIsAClearError() throws IOException {
    engine.commit(Positions.of(1));
    Path file = folder.resolve("data/sweeps/journal-1");
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("journal 1", "journal 2"), ISO_8859_1);

    assertThatThrownBy(this::crash).hasMessageContaining("sweep journal 2");
  }

  @Test
  void folderThatKeptItsMarkerButLostItsRowsDoesNotOpen() throws IOException {
    write("ann", 1);
    checkpoint();
    engine.close();
    MoreFiles.deleteRecursively(folder.resolve("data/rows"));

    assertThatThrownBy(this::open).hasMessageContaining("has lost its rows");
  }

  @Test
  void aSearchIndexThatWasRelabelledAndNeverFlushedOpens() throws IOException {
    Path data = folder.resolve("search");
    try (var search = JournaledEngine.open(data, SearchEngine::new)) {
      search.relabel(7);
      search.apply(List.of(put(1, "ann", 1, "k", "text")));
    }

    try (var search = JournaledEngine.open(data, SearchEngine::new)) {
      assertThat(search.marker()).isEqualTo(new LogMarker(7, 0));
    }
  }

  @Test
  void aSearchIndexThatHasLostItsCommitDoesNotOpenEmpty() throws IOException {
    Path data = folder.resolve("search");
    try (var search = JournaledEngine.open(data, SearchEngine::new)) {
      search.apply(List.of(put(1, "ann", 1, "k", "text")));
      search.checkpoint(new LogMarker(7, 1));
    }
    for (Path file : FileTrees.walk(data)) {
      if (file.getFileName().toString().startsWith("segments_")) {
        Files.delete(file);
      }
    }

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> JournaledEngine.open(data, SearchEngine::new))
          .hasMessageContaining("has lost some of its files");
    }
  }

  private void write(String subject, long generation) throws IOException {
    long offset = log.size() + 1L;
    Change change = put(offset, subject, generation, "k" + offset, "text");
    log.add(change);
    engine.rows().apply(List.of(change));
  }

  private void checkpoint() throws IOException {
    engine.checkpoint(new LogMarker(7, log.size()));
  }

  private void crash() throws IOException {
    engine.close();
    open();
  }

  private void replay() throws IOException {
    engine.rows().apply(log.subList((int) engine.marker().offset(), log.size()));
  }

  private long count(String subject) throws IOException {
    return engine.rows().verifier().count(everyRowOf(subject))[0];
  }

  /** Lets a test act as the engine loop would in the middle of a checkpoint or backup. */
  private RowEngine observed(Path rows) throws IOException {
    RowEngine real = new KeyValueEngine(rows);
    return Reflection.newProxy(
        RowEngine.class,
        (proxy, method, arguments) -> {
          boolean flushes = List.of("flush", "snapshot").contains(method.getName());
          if (flushes) {
            beforeFlush.run();
          }
          Object result = method.invoke(real, arguments);
          if (flushes) {
            afterFlush.run();
          }
          return result;
        });
  }
}
