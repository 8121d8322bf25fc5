package dev.cenotaph.engines.kv;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.StoredRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingTest {
  private static final long WRITES = 100_000;

  /** Subjects share bins, which overflow, are partly read, and meet values larger than they are. */
  @Test
  void changesToAKeyKeepTheirOrderHoweverTheyAreWrittenOut(@TempDir Path folder)
      throws IOException {
    Random random = new Random(1);
    Map<String, Change.Put> expected = new HashMap<>();
    try (RowEngine engine = new KeyValueEngine(folder)) {
      for (int offset = 1; offset <= 20_000; offset++) {
        String subject = "s" + random.nextInt(300);
        String key = "k" + random.nextInt(3);
        switch (random.nextInt(10)) {
          case 0 -> {
            engine.apply(List.of(new Change.Delete(offset, subject, 1, key)));
            expected.remove(subject + key);
          }
          case 1 -> {
            StoredRow found = engine.get(subject, key, SHOW_ALL).orElse(null);
            assertThat(found == null ? null : Rows.asPut(found))
                .isEqualTo(expected.get(subject + key));
          }
          default -> {
            int bytes = random.nextInt(random.nextInt(200) == 0 ? 600_000 : 8000);
            Change.Put row = put(offset, subject, 1, key, "x".repeat(bytes));
            engine.apply(List.of(row));
            expected.put(subject + key, row);
          }
        }
      }
      engine.flush();
    }
    try (RowEngine engine = new KeyValueEngine(folder)) {
      assertThat(readAll(100, at -> engine.scan(at, 100, SHOW_ALL)))
          .containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }

  @Test
  void readersAndFlushesAlongsideTheWriterSeeEveryAppliedChange(@TempDir Path folder)
      throws Exception {
    AtomicLong applied = new AtomicLong();
    ExecutorService others = Executors.newCachedThreadPool();
    try (RowEngine engine = new KeyValueEngine(folder)) {
      Callable<Long> reader =
          () -> {
            long reads = 0;
            for (long offset; (offset = applied.get()) < WRITES; reads++) {
              long found =
                  engine.get("s" + offset % 7, "k", SHOW_ALL).map(StoredRow::offset).orElse(0L);
              assertThat(found).isGreaterThanOrEqualTo(offset);
              if (reads % 5000 == 0) {
                engine.flush();
              }
            }
            return reads;
          };
      List<Future<Long>> readers = Stream.generate(() -> others.submit(reader)).limit(3).toList();
      for (long offset = 1; offset <= WRITES; offset++) {
        engine.apply(List.of(put(offset, "s" + offset % 7, 1, "k", "x".repeat(300))));
        applied.set(offset);
      }
      for (Future<Long> reads : readers) {
        reads.get();
      }
    } finally {
      others.shutdown();
    }
  }
}
