package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.tombstones;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltTest {
  @Test
  void aProcessThatHaltsDuringACompactionEnds(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process node =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Halting.class.getName(),
                folder.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(node.waitFor(60, SECONDS)).isTrue();
      assertThat(node.exitValue()).isNotZero();
      assertThat(Files.readString(output)).contains("Compacting");
    } finally {
      node.destroyForcibly();
    }
  }

  /** A purge's first rest is on RocksDB's own thread, in the middle of a compaction. */
  static final class Halting {
    private Halting() {}

    public static void main(String[] args) throws IOException {
      Rocks.Family rows = new Rocks.Family("rows", Rocks.Layout.STAGED);
      Rocks rocks = new Rocks(Path.of(args[0]), List.of(rows));
      rocks.call(
          () -> {
            try (Batch batch = rocks.newBatch()) {
              batch.put(rocks.table(rows), new byte[17]);
              batch.write();
            }
            return true;
          });
      Throttle halt =
          () -> {
            System.out.println("Compacting");
            Fatal.halt("The disk is full", new IOException());
          };
      rocks.purge(new Purge(0, tombstones(Map.of()), halt));
    }
  }
}
