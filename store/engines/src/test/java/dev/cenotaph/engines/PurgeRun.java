package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One purge, with writes and an erasure at each of its rests. The folder is also copied there, as a
 * killed process would leave it, and each copy must roll forward and purge.
 */
final class PurgeRun {
  private static final int SUBJECTS = 40;
  private static final int ROWS_EACH = 10;

  private static final int MAX_IMAGES = 12;

  private final Path folder;
  private final RowEngine.Opener opener;
  private final List<Change.Put> log = new ArrayList<>();
  private final Map<String, Long> generations = new HashMap<>();
  private final List<Path> images = new ArrayList<>();

  PurgeRun(Path folder, RowEngine.Opener opener) {
    this.folder = folder;
    this.opener = opener;
  }

  void run() throws IOException {
    Path data = folder.resolve("data");
    try (JournaledEngine engine = JournaledEngine.open(data, opener)) {
      for (int i = 0; i < SUBJECTS * ROWS_EACH; i++) {
        write(engine, "s" + i % SUBJECTS);
      }
      engine.checkpoint(new LogMarker(1, log.size()));
      for (int i = 0; i < SUBJECTS / 2; i += 2) {
        erase(engine, "s" + i);
      }
      purge(engine, () -> Io.run(() -> interrupt(engine, data)));
      interrupt(engine, data);
      check(engine);
      purgeAndSearch(engine, data);
    }
    for (Path image : images) {
      try (JournaledEngine engine = JournaledEngine.open(image, opener)) {
        long marker = engine.marker().offset();
        engine.rows().apply(List.copyOf(live().stream().filter(r -> r.offset() > marker).toList()));
        for (String subject : generations.keySet()) {
          erase(engine, subject);
        }
        check(engine);
        purgeAndSearch(engine, image);
      }
    }
  }

  private void interrupt(JournaledEngine engine, Path data) throws IOException {
    if (images.size() < MAX_IMAGES) {
      images.add(imageOf(data));
      write(engine, "late");
      erase(engine, "s" + (2 * images.size() + 1));
    }
  }

  /** Background merges may still change the folder, so it is copied until it holds still. */
  private Path imageOf(Path data) throws IOException {
    while (true) {
      Path image = Files.createTempDirectory(folder, "image").resolve("data");
      try {
        List<Path> files = filesIn(data);
        for (Path file : files) {
          Files.copy(file, image.resolve(data.relativize(file)));
        }
        if (files.equals(filesIn(data))) {
          return image;
        }
      } catch (NoSuchFileException | UncheckedIOException e) {
        // A file went while it was being listed or copied.
      }
    }
  }

  private static List<Path> filesIn(Path data) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      return files.sorted().toList();
    }
  }

  private void write(JournaledEngine engine, String subject) throws IOException {
    String text = marker(subject) + log.size();
    log.add(Rows.put(log.size() + 1, subject, 1, text, text.repeat(50)));
    engine.rows().apply(List.of(log.get(log.size() - 1)));
  }

  private void erase(JournaledEngine engine, String subject) throws IOException {
    generations.put(subject, 2L);
    engine.sweep(Rows.everyRowOf(subject), ROWS_EACH + 1);
    engine.commit(Positions.NONE);
  }

  private void purge(JournaledEngine engine, Throttle throttle) throws IOException {
    engine.checkpoint(new LogMarker(1, log.size()));
    engine.purge(Positions.NONE, Rows.tombstones(generations), throttle);
  }

  private void purgeAndSearch(JournaledEngine engine, Path data) throws IOException {
    purge(engine, Throttle.NONE);
    check(engine);
    assertThat(EngineFiles.holding(data, marker("s0"))).isEmpty();
    assertThat(EngineFiles.holding(data, marker("s3"))).isEmpty();
  }

  private void check(JournaledEngine engine) throws IOException {
    assertThat(Rows.readAll(100, at -> engine.rows().scan(at, 100, SHOW_ALL)))
        .containsExactlyInAnyOrderElementsOf(live());
    assertThat(engine.rows().verifier().count(Rows.everyRowOf("s38"))).containsExactly(ROWS_EACH);
  }

  private List<Change.Put> live() {
    return log.stream().filter(row -> !generations.containsKey(row.subject())).toList();
  }

  private static String marker(String subject) {
    return "marker" + subject + "x";
  }
}
