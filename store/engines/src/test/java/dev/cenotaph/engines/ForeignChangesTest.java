package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files of an engine that something else has put back or moved. */
class ForeignChangesTest {
  @TempDir Path data;
  @TempDir Path elsewhere;

  @ParameterizedTest
  @CsvSource({
    "KEY_VALUE, rows",
    "QUEUE, rows",
    "APPEND_LOG, rows",
    "BLOB, rows",
    "BLOB, rows/index",
    "SEARCH, rows",
    "SEARCH, rows/rows",
    "SEARCH, rows/text"
  })
  void rowsFromBeforeAWriteDoNotOpen(StoreKind kind, String part) throws IOException {
    write(kind, 1);
    copy(data.resolve(part), elsewhere.resolve("old"));
    write(kind, 2);

    copy(elsewhere.resolve("old"), data.resolve(part));

    assertThatThrownBy(() -> open(kind)).hasMessageContaining("is older than the rest");
  }

  @Test
  void norDoRowsFromBeforeASweep() throws IOException {
    write(StoreKind.KEY_VALUE, 1);
    copy(data.resolve("rows"), elsewhere.resolve("old"));
    try (JournaledEngine engine = open(StoreKind.KEY_VALUE)) {
      engine.sweep(everyRowOf("ann"), 10);
      engine.checkpoint(engine.marker());
    }

    copy(elsewhere.resolve("old"), data.resolve("rows"));

    assertThatThrownBy(() -> open(StoreKind.KEY_VALUE)).hasMessageContaining("is older");
  }

  @Test
  void rowsOpenThatTheLastReleaseHasCheckpointedSince() throws IOException {
    write(StoreKind.KEY_VALUE, 1);

    new ResumePoint(new LogMarker(7, 9), ResumePoint.read(data).cut(), 0).write(data);

    write(StoreKind.KEY_VALUE, 10);
    write(StoreKind.KEY_VALUE, 11);
  }

  @ParameterizedTest
  @CsvSource({"KEY_VALUE, .sst", "SEARCH, .cfs"})
  @Timeout(60)
  void aLinkOutlastsTheMergeOfItsFileAndGoesOnceTheFileIsBack(StoreKind kind, String ending)
      throws Exception {
    Path moved = elsewhere.resolve("moved");
    try (JournaledEngine engine = open(kind)) {
      engine.apply(List.of(put(1, "ann", 1, "k", "text"), put(2, "bob", 1, "k", "text")));
      engine.checkpoint(new LogMarker(7, 2));
      Path file =
          FileTrees.walk(data).stream()
              .filter(each -> each.toString().endsWith(ending))
              .findFirst()
              .orElseThrow();
      Files.createSymbolicLink(file, Files.move(file, moved));

      engine.sweep(everyRowOf("ann"), 10);
      engine.checkpoint(engine.marker());
      assertThatThrownBy(
              () ->
                  engine.purge(Positions.of(1), Rows.tombstones(Map.of("ann", 2L)), Throttle.NONE))
          .hasMessageContaining("symbolic link");
      assertThat(file).doesNotExist();
    }

    List<Path> links = FileTrees.walk(data).stream().filter(Files::isSymbolicLink).toList();
    assertThat(links).hasSize(1);
    Files.move(moved, links.get(0), StandardCopyOption.REPLACE_EXISTING);
    try (var unused = open(kind)) {
      while (Files.exists(links.get(0))) {
        Thread.sleep(10);
      }
    }
  }

  private void write(StoreKind kind, long offset) throws IOException {
    try (JournaledEngine engine = open(kind)) {
      engine.apply(List.of(put(offset, "ann", 1, "k" + offset, "text")));
      engine.checkpoint(new LogMarker(7, offset));
    }
  }

  private JournaledEngine open(StoreKind kind) throws IOException {
    return JournaledEngine.open(data, Engines.of(kind));
  }

  private static void copy(Path from, Path to) throws IOException {
    FileTrees.delete(to);
    for (Path path : FileTrees.walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }
}
