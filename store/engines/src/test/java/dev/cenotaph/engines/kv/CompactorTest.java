package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.tombstones;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactorTest {
  private static final Rocks.Family ROWS = new Rocks.Family("rows", Rocks.Layout.STAGED);

  private final Random random = new Random(1);

  @Test
  void aPurgeGivesUpBeforeItFillsTheDisk(@TempDir Path folder) throws IOException {
    var purge = new Purge(0, tombstones(Map.of()), Throttle.NONE);
    try (Rocks rocks = new Rocks(folder, List.of(ROWS))) {
      addAndFlush(rocks);
      addAndFlush(rocks);

      assertThatThrownBy(() -> rocks.purge(purge, () -> 9 << 20))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("No space left");

      addAndFlush(rocks);
      rocks.purge(purge, () -> 16 << 20);
      assertThat(rocks.call(() -> rocks.table(ROWS).runs())).isEqualTo(1);
    }
  }

  /** A MiB that does not compress. */
  private void addAndFlush(Rocks rocks) throws IOException {
    rocks.call(
        () -> {
          try (Batch batch = rocks.newBatch()) {
            for (int row = 0; row < 16_384; row++) {
              byte[] key = new byte[64];
              random.nextBytes(key);
              batch.put(rocks.table(ROWS), key);
            }
            batch.write();
          }
          return true;
        });
    rocks.flush();
  }

  @Test
  void twoShardsDoNotCountTheSameRoom(@TempDir Path folder) throws IOException {
    var purge = new Purge(0, tombstones(Map.of()), Throttle.NONE);
    try (Rocks rocks = new Rocks(folder, List.of(ROWS))) {
      addAndFlush(rocks);
      addAndFlush(rocks);

      new Room(() -> 16 << 20)
          .use(
              7 << 20,
              "purge another shard",
              () ->
                  assertThatThrownBy(() -> rocks.purge(purge, () -> 16 << 20))
                      .hasMessageContaining("No space left"));

      rocks.purge(purge, () -> 16 << 20);
    }
  }
}
