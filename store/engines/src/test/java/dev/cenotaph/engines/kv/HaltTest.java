package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.tombstones;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.engines.appendlog.AppendLogEngine;
import dev.cenotaph.participant.Throttle;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;

class HaltTest {
  @Test
  void aProcessThatHaltsDuringACompactionEnds(@TempDir Path folder) throws Exception {
    assertThat(outputOfHalted(Halting.class, folder)).contains("Compacting");
  }

  @Test
  void soDoesOneThatHasNoFileLeftToOpen(@TempDir Path folder) throws Exception {
    String[] fewFiles = {"/bin/sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"};
    assertThat(outputOfHalted(HaltingWithNoFiles.class, folder, fewFiles)).contains("No file");
  }

  @Test
  void aKeyValueEngineThatCannotFlushForABackupEndsTheProcess(@TempDir Path folder)
      throws Exception {
    assertThat(outputOfHalted(FailingFlush.class, folder)).contains("Backing up");
  }

  @Test
  void anAppendLogThatCannotSyncForABackupEndsTheProcess(@TempDir Path folder) throws Exception {
    assertThat(outputOfHalted(FailingSync.class, folder)).contains("Backing up");
  }

  @Test
  void theSameFailuresInAScratchCopyOnlySpoilIt(@TempDir Path folder) throws Exception {
    assertThat(outputOf(FailingScratch.class, folder, List.of(0)))
        .contains("Spoilt: Cannot flush", "Spoilt: Cannot sync the append log");
  }

  /** A node ends when its engine fails a write. */
  @Test
  void anEngineTakesWritesAfterAPurgeOfADamagedTable(@TempDir Path folder) throws Exception {
    String output = outputOf(DamagedTable.class, folder, List.of(0));

    assertThat(output).contains("The purge failed", "checksum mismatch");
    assertThat(output).doesNotContain("The write failed");
  }

  /** A merge on request stands in for one that RocksDB begins, so that nothing is waited for. */
  @Test
  void aTableTakesWritesAfterAMergeMeetsABadBlock(@TempDir Path folder) throws Exception {
    var family = new Rocks.Family("rows", Rocks.Layout.STAGED);
    try (var rocks = new Rocks(folder, List.of(family))) {
      writeEntry(rocks, family);
      rocks.flush();
    }
    damageTables(folder);
    try (var rocks = new Rocks(folder, List.of(family));
        var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      Rocks.Work<Boolean> merge =
          () -> {
            rocks.table(family).compact(options);
            return true;
          };
      assertThatThrownBy(() -> rocks.call(merge)).hasMessageContaining("checksum mismatch");

      writeEntry(rocks, family);
      rocks.flush();
      assertThat(rocks.metDamage()).isTrue();
      assertThatThrownBy(rocks::check).hasMessageContaining("checksum mismatch");
    }
  }

  @Test
  void aTableThatHasLostAFileDoesNotOpen(@TempDir Path folder) throws Exception {
    var family = new Rocks.Family("rows", Rocks.Layout.STAGED);
    try (var rocks = new Rocks(folder, List.of(family))) {
      writeEntry(rocks, family);
      rocks.flush();
    }
    for (Path file : FileTrees.walk(folder)) {
      if (file.toString().endsWith(".sst")) {
        Files.delete(file);
      }
    }

    assertThatThrownBy(() -> new Rocks(folder, List.of(family)))
        .hasMessageContaining("Cannot open");
  }

  private static void writeEntry(Rocks rocks, Rocks.Family family) throws IOException {
    rocks.call(
        () -> {
          try (Batch batch = rocks.newBatch()) {
            batch.put(rocks.table(family), new byte[17]);
            batch.write();
          }
          return true;
        });
  }

  private static void damageTables(Path data) throws IOException {
    for (Path file : FileTrees.walk(data)) {
      if (file.toString().endsWith(".sst")) {
        try (var table = new RandomAccessFile(file.toFile(), "rw")) {
          table.writeInt(-1);
        }
      }
    }
  }

  /** It may be killed for halting slowly. */
  private static String outputOfHalted(Class<?> main, Path folder, String... wrapper)
      throws Exception {
    return outputOf(main, folder, List.of(70, 137), wrapper);
  }

  private static String outputOf(
      Class<?> main, Path folder, List<Integer> exitCodes, String... wrapper) throws Exception {
    Path output = folder.resolve("output");
    List<String> command = new ArrayList<>(List.of(wrapper));
    Collections.addAll(
        command,
        ProcessHandle.current().info().command().orElseThrow(),
        "-cp",
        System.getProperty("java.class.path"),
        main.getName(),
        folder.resolve("data").toString());
    Process node =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(node.waitFor(60, SECONDS)).isTrue();
      assertThat(node.exitValue()).isIn(exitCodes);
      return Files.readString(output);
    } finally {
      node.destroyForcibly();
    }
  }

  /** Carries on, as a node does after a backup has failed. */
  private static void backUp(RowEngine engine, Path data, Io.Action fault) throws IOException {
    engine.apply(List.of(put(1, "ann", 1, "key", "value")));
    System.out.println("Backing up");
    fault.run();
    try {
      engine.snapshot(data.resolveSibling("backup"));
    } catch (IOException e) {
      System.exit(0);
    }
  }

  static final class FailingFlush {
    private FailingFlush() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      backUp(new KeyValueEngine(data), data, () -> blockTables(data));
    }
  }

  private static void blockTables(Path data) throws IOException {
    for (int number = 1; number < 100; number++) {
      Files.createSymbolicLink(
          data.resolve(String.format(Locale.ROOT, "%06d.sst", number)),
          data.resolve("no/such/folder"));
    }
  }

  static final class DamagedTable {
    private DamagedTable() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      try (RowEngine engine = new KeyValueEngine(data)) {
        engine.apply(List.of(put(1, "ann", 1, "key", "value")));
        engine.flush();
      }
      damageTables(data);
      RowEngine engine = new KeyValueEngine(data);
      try {
        engine.purge(new Purge(1, tombstones(Map.of()), Throttle.NONE));
      } catch (IOException e) {
        System.out.println("The purge failed: " + e.getMessage());
      }
      try {
        engine.apply(List.of(put(2, "bo", 1, "key", "value")));
        engine.flush();
      } catch (IOException e) {
        System.out.println("The write failed: " + e.getMessage());
      }
      System.exit(0);
    }
  }

  static final class FailingScratch {
    private FailingScratch() {}

    public static void main(String[] args) throws IOException {
      Path tables = Path.of(args[0], "tables");
      flush(tables, KeyValueEngine::new, () -> blockTables(tables));
      flush(Path.of(args[0], "log"), AppendLogEngine::new, Thread.currentThread()::interrupt);
      System.exit(0);
    }

    /** The failure is swallowed, as that of a write in the background would be. */
    private static void flush(Path data, RowEngine.Opener opener, Io.Action fault) {
      try (var ignored = ScratchCopy.in(data)) {
        try (RowEngine engine = opener.open(data)) {
          engine.apply(List.of(put(1, "ann", 1, "key", "value")));
          fault.run();
          engine.flush();
        } catch (IOException | UncheckedIOException e) {
          System.out.println("Failed: " + e);
        }
      } catch (IOException e) {
        System.out.println("Spoilt: " + e.getMessage());
      }
    }
  }

  /** A file's channel fails its next call on a thread that is interrupted. */
  static final class FailingSync {
    private FailingSync() {}

    public static void main(String[] args) throws IOException {
      Path data = Path.of(args[0]);
      backUp(new AppendLogEngine(data), data, Thread.currentThread()::interrupt);
    }
  }

  /** A purge's first rest is on RocksDB's own thread, in the middle of a compaction. */
  static final class Halting {
    private Halting() {}

    public static void main(String[] args) throws IOException {
      haltAfter(() -> {}, args);
    }

    static void haltAfter(Runnable fault, String[] args) throws IOException {
      Rocks.Family rows = new Rocks.Family("rows", Rocks.Layout.STAGED);
      Rocks rocks = new Rocks(Path.of(args[0]), List.of(rows));
      writeEntry(rocks, rows);
      Throttle halt =
          () -> {
            System.out.println("Compacting");
            fault.run();
            Fatal.halt("The disk is full", new IOException());
          };
      rocks.purge(new Purge(0, tombstones(Map.of()), halt));
    }
  }

  /** A process needs pipes to start another. */
  static final class HaltingWithNoFiles {
    private static final List<InputStream> OPEN = new ArrayList<>();

    private HaltingWithNoFiles() {}

    public static void main(String[] args) throws IOException {
      Fatal.standBy();
      Halting.haltAfter(HaltingWithNoFiles::useUpFiles, args);
    }

    private static void useUpFiles() {
      try {
        while (true) {
          OPEN.add(new FileInputStream("/dev/null"));
        }
      } catch (FileNotFoundException noneLeft) {
        System.out.println("No file is left");
      }
    }
  }
}
