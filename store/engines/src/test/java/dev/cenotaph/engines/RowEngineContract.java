package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.contract.CustodyContract;
import dev.cenotaph.participant.contract.CustodyFixture;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every built-in engine's tests: the participant's contract, and the rules of RowEngine. */
public abstract class RowEngineContract extends CustodyContract {
  private static final int MODEL_STEPS = 150;

  protected abstract RowEngine open(Path folder) throws IOException;

  /** The same, without any sizes that {@link #open} makes tiny to reach more cases. */
  protected RowEngine openForManyRows(Path folder) throws IOException {
    return open(folder);
  }

  /** Writes a row into a closed engine's folder, where a look-up by subject will not find it. */
  protected abstract void plant(Path folder, Change.Put row) throws Exception;

  /** Whether writing a key again adds a row, rather than replacing one. */
  protected abstract boolean appends();

  @Override
  protected final CustodyFixture newStore(Path folder) throws IOException {
    return new JournaledStore(folder.resolve("contract"), this::open, this::plant);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  final void agreesWithAModelThroughCrashesAndRestores(long seed, @TempDir Path folder)
      throws IOException {
    JournaledStore store = new JournaledStore(folder, this::open, this::plant);
    try {
      ModelRun run = new ModelRun(store, appends(), seed);
      for (int i = 0; i < MODEL_STEPS; i++) {
        run.step();
      }
      run.checkEverything();
    } finally {
      store.close();
    }
  }

  @Test
  final void noStepOnASharedThreadGrowsWithASubject(@TempDir Path folder) throws IOException {
    int rows = WorkBudget.STEP_ROWS + 1000;
    var usual =
        LargeSubjectRun.work(folder.resolve("usual"), this::openForManyRows, appends(), rows);
    var tenfold =
        LargeSubjectRun.work(
            folder.resolve("tenfold"), this::openForManyRows, appends(), 10 * rows);

    assertThat(tenfold)
        .allSatisfy(
            (call, work) -> assertThat(work).as(call).isLessThan(3 * usual.get(call) + 100_000));
  }

  @Test
  final void aLargeDeleteIsWholeInTheNextSnapshotAndFlush(@TempDir Path folder) throws IOException {
    int rows = 5 * WorkBudget.STEP_ROWS;
    List<Change> changes = new ArrayList<>();
    for (String subject : List.of("ann", "bob")) {
      IntStream.range(0, appends() ? rows : 1)
          .forEach(i -> changes.add(put(changes.size() + 1, subject, 1, "k", "")));
    }
    try (RowEngine engine = openForManyRows(folder.resolve("live"))) {
      engine.apply(changes);
      engine.apply(List.of(new Change.Delete(3L * rows, "ann", 1, "k")));
      engine.snapshot(folder.resolve("copy"));
      engine.apply(List.of(new Change.Delete(3L * rows + 1, "bob", 1, "k")));
      engine.flush();
    }
    try (RowEngine copy = openForManyRows(folder.resolve("copy"));
        RowEngine live = openForManyRows(folder.resolve("live"))) {
      assertThat(copy.verifier().count(everyRowOf("ann"))).containsExactly(0);
      assertThat(live.verifier().count(everyRowOf("bob"))).containsExactly(0);
    }
  }

  @Test
  final void aSnapshotWithADamagedFileOfRowsFailsItsCheck(@TempDir Path folder) throws IOException {
    Path backup = folder.resolve("backup");
    String text = "qZ7xW3kV9pJ2mR8tY5bN";
    try (RowEngine engine = open(folder.resolve("live"))) {
      engine.apply(List.of(put(1, "ann", 1, "a", "first"), put(2, "bob", 1, "b", text)));
      engine.snapshot(backup);
    }
    Io.Action check =
        () -> {
          try (RowEngine engine = open(backup)) {
            engine.check();
          }
        };
    check.run();

    for (Path file : FileTrees.walk(backup)) {
      String bytes = Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "";
      if (bytes.contains(text)) {
        Files.writeString(file, bytes.replace(text, "r" + text.substring(1)), ISO_8859_1);
      }
    }
    assertThatThrownBy(check::run).isInstanceOf(IOException.class);
  }

  @Test
  final void replayBringsBackAKeptRowThatARedoneSweepRemoved(@TempDir Path folder)
      throws IOException {
    Change.Put reopened = put(2, "ann", 3, "k", "new");
    try (RowEngine engine = open(folder)) {
      engine.apply(List.of(put(1, "ann", 1, "k", "old")));
      engine.sweep(everyRowOf("ann"), 10);
      engine.apply(List.of(reopened));
      engine.flush();
    }
    try (RowEngine engine = open(folder)) {
      engine.sweep(everyRowOf("ann"), 10);
      engine.apply(List.of(reopened));

      assertThat(readAll(10, at -> engine.scan(at, 10, SHOW_ALL))).containsExactly(reopened);
    }
  }

  /** Every rest of a purge is a moment for writes and sweeps, and for a crash. */
  @Test
  final void purgeAlongsideWritesAndSweepsLosesNothingWhereverItCrashes(@TempDir Path folder)
      throws Exception {
    new PurgeRun(folder, this::open).run();
  }

  @Test
  final void snapshotMayBeOnAnotherFileSystem(@TempDir Path folder) throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(memory), "There is no second file system to write to");
    Path elsewhere = Files.createTempDirectory(memory, "cenotaph-test");
    try {
      try (RowEngine engine = open(folder)) {
        for (int i = 1; i <= 100; i++) {
          engine.apply(List.of(put(i, "ann", 1, "k" + i, "value")));
        }
        engine.snapshot(elsewhere.resolve("copy"));
      }
      try (RowEngine copy = open(elsewhere.resolve("copy"))) {
        assertThat(readAll(30, at -> copy.scan(at, 30, SHOW_ALL))).hasSize(100);
      }
    } finally {
      MoreFiles.deleteRecursively(elsewhere);
    }
  }

  @Test
  final void pagesOfLargeValuesStopNearTheByteLimit(@TempDir Path folder) throws IOException {
    List<Change.Put> written = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 1; i <= 7; i++) {
      byte[] bytes = new byte[Limits.VALUE_BYTES];
      random.nextBytes(bytes);
      written.add(
          new Change.Put(i, "ann", 1, "k" + i, new Value.InMemory(ByteString.copyFrom(bytes))));
    }
    try (RowEngine engine = open(folder)) {
      engine.apply(List.copyOf(written));

      int fit = Page.BYTES / Limits.VALUE_BYTES;
      assertThat(readAll(fit, at -> engine.list("ann", at, 100, SHOW_ALL)))
          .containsExactlyInAnyOrderElementsOf(written);
      assertThat(readAll(fit, at -> engine.scan(at, 100, SHOW_ALL)))
          .containsExactlyInAnyOrderElementsOf(written);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"../x", "%", "-1", "not a cursor"})
  final void malformedCursorIsRefused(String cursor, @TempDir Path folder) throws IOException {
    try (RowEngine engine = open(folder)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> engine.list("ann", cursor, 10, SHOW_ALL));
      assertThatIllegalArgumentException().isThrownBy(() -> engine.scan(cursor, 10, SHOW_ALL));
    }
  }

  @Test
  final void readsAndSnapshotsAlongsideWritesSeeAllThatCameBefore(@TempDir Path folder)
      throws IOException {
    List<Change> log =
        IntStream.rangeClosed(1, 1500)
            .<Change>mapToObj(i -> put(i, "ann", 1, "k" + i, ""))
            .toList();
    AtomicInteger applied = new AtomicInteger();
    var loop = Executors.newSingleThreadExecutor();
    try (RowEngine engine = open(folder.resolve("live"))) {
      Io.Action writes =
          () -> {
            for (Change change : log) {
              engine.apply(List.of(change));
              engine.sweep(everyRowOf("bo"), 10);
              applied.incrementAndGet();
            }
          };
      var writer = CompletableFuture.runAsync(() -> Io.run(writes), loop);
      do {
        int before = applied.get();
        Path copy = folder.resolve("copy-" + before + "-" + System.nanoTime());
        engine.snapshot(copy);
        assertThat(readAll(100, at -> engine.list("ann", at, 100, SHOW_ALL)))
            .doesNotHaveDuplicates()
            .hasSizeGreaterThanOrEqualTo(before);
        assertThat(engine.verifier().count(everyRowOf("ann"))[0]).isGreaterThanOrEqualTo(before);
        try (RowEngine restored = open(copy)) {
          restored.apply(log.subList(before, log.size()));
          assertThat(restored.verifier().count(everyRowOf("ann"))).containsExactly(log.size());
        }
      } while (!writer.isDone());
      writer.join();
    } finally {
      loop.shutdown();
    }
  }

  @Test
  void aReadThatMeetsADeleteSeesAllOfItOrNone(@TempDir Path folder) throws Exception {
    int versions = 300;
    try (RowEngine engine = open(folder)) {
      long offset = 0;
      for (int round = 0; round < 30; round++) {
        String subject = "s" + round;
        List<Change> puts = new ArrayList<>();
        for (int version = 1; version <= versions; version++) {
          puts.add(Rows.put(++offset, subject, 1, "k", "" + version));
        }
        engine.apply(puts);
        long newest = offset;
        Change delete = new Change.Delete(++offset, subject, 1, "k", null);
        var deleted = CompletableFuture.runAsync(() -> Io.run(() -> engine.apply(List.of(delete))));
        try {
          while (!deleted.isDone()) {
            engine
                .get(subject, "k", Rows.SHOW_ALL)
                .ifPresent(row -> assertThat(row.offset()).isEqualTo(newest));
          }
        } finally {
          deleted.join();
        }
      }
    }
  }
}
