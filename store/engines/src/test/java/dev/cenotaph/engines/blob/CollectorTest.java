package dev.cenotaph.engines.blob;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.tombstones;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectorTest {
  @Test
  void aPurgeMovesNoBlobUnlessAllOfThemFit(@TempDir Path folder) throws IOException {
    var freeBytes = new AtomicLong(Room.SPARE_BYTES);
    var purge = new Purge(2, tombstones(Map.of("ann", 2L)), Throttle.NONE);
    try (var engine = new BlobEngine(folder, freeBytes::get)) {
      engine.apply(List.of(put(1, "ann", 1, "key", "hers"), put(2, "bob", 1, "key", "his")));
      engine.sweep(everyRowOf("ann"), 10);
      engine.flush();

      assertThatThrownBy(() -> engine.purge(purge)).hasMessageContaining("No space left");

      freeBytes.addAndGet(1 << 20);
      engine.purge(purge);
      assertThat(engine.get("bob", "key", SHOW_ALL)).isPresent();
    }
  }

  @Test
  void twoShardsDoNotCountTheSameRoom(@TempDir Path folder) throws IOException {
    LongSupplier roomForOne = () -> Room.SPARE_BYTES + 150_000;
    var erased = tombstones(Map.of("ann", 2L));
    List<IOException> refusals = new ArrayList<>();
    try (var first = withWaste(new BlobEngine(folder.resolve("a"), roomForOne));
        var second = withWaste(new BlobEngine(folder.resolve("b"), roomForOne))) {
      Throttle purgeTheSecond =
          () -> {
            if (refusals.isEmpty() && copying()) {
              refusals.add(
                  catchIOException(() -> second.purge(new Purge(101, erased, Throttle.NONE))));
            }
          };
      first.purge(new Purge(101, erased, purgeTheSecond));

      assertThat(refusals).singleElement().asString().contains("No space left");
      second.purge(new Purge(101, erased, Throttle.NONE));
    }
  }

  @Test
  void aPurgeNeedsRoomForOnlyOnePack(@TempDir Path folder) throws IOException {
    try (var engine = new BlobEngine(folder, () -> Room.SPARE_BYTES + 150_000)) {
      for (int pack = 0; pack < 3; pack++) {
        engine.apply(List.of(put(2 * pack + 1, "ann", 1, "key" + pack, "her secret")));
        engine.apply(List.of(put(2 * pack + 2, "bob", 1, "key" + pack, "x".repeat(100_000))));
        engine.flush();
      }
      engine.sweep(everyRowOf("ann"), 10);
      engine.flush();

      engine.purge(new Purge(6, tombstones(Map.of("ann", 2L)), Throttle.NONE));

      var bytes = new StringBuilder();
      for (Path file : FileTrees.walk(folder)) {
        bytes.append(Files.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "");
      }
      assertThat(bytes.indexOf("her secret")).isNegative();
      for (int pack = 0; pack < 3; pack++) {
        var row = engine.get("bob", "key" + pack, subject -> 0).orElseThrow();
        try (var value = row.value().open()) {
          assertThat(value).hasContent("x".repeat(100_000));
        }
      }
    }
  }

  private static boolean copying() {
    return StackWalker.getInstance()
        .walk(calls -> calls.anyMatch(call -> call.getMethodName().equals("copyOut")));
  }

  private static BlobEngine withWaste(BlobEngine engine) throws IOException {
    engine.apply(List.of(put(1, "ann", 1, "key", "hers")));
    for (int i = 2; i <= 101; i++) {
      engine.apply(List.of(put(i, "bob", 1, "key" + i, "x".repeat(1000))));
    }
    engine.sweep(everyRowOf("ann"), 10);
    engine.flush();
    return engine;
  }
}
