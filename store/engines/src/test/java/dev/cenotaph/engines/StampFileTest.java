package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.Verdict;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampFileTest {
  private static final Tombstones ANN_ERASED =
      new Tombstones() {
        @Override
        public long latest(String subject) {
          return subject.equals("ann") ? 1 : 0;
        }

        @Override
        public long position() {
          return 1;
        }
      };

  @TempDir Path folder;

  @Test
  void theFileNamesNoWriteThatCameAfterTheRowsBeganToBeSaved() throws IOException {
    StampFile stamps = new StampFile(folder);
    stamps.add(write("ann"));
    stamps.add(write("bob"));
    stamps.saveAfter(() -> stamps.add(write("cy")), folder);
    stamps.purge(ANN_ERASED);

    assertThat(List.of("ann", "bob", "cy"))
        .map(subject -> new StampFile(folder).copy().judge(stamp(subject)))
        .containsExactly(Verdict.NEW, Verdict.STORED, Verdict.NEW);
  }

  @Test
  void aPurgeRemovesTheDraftOfAFirstSaveThatNeverFinished() throws IOException {
    StampFile stamps = new StampFile(folder);
    stamps.add(write("ann"));
    Path obstacle = Files.createDirectory(folder.resolve("stamps"));
    assertThatIOException().isThrownBy(() -> stamps.saveAfter(() -> {}, folder));
    Files.delete(obstacle);
    assertThat(folder).isNotEmptyDirectory();

    new StampFile(folder).purge(ANN_ERASED);

    assertThat(folder).isEmptyDirectory();
  }

  private static Stamp stamp(String subject) {
    return new Stamp(null, 0, false, IdempotencyKey.of(subject, 1, "once"));
  }

  private static List<Change> write(String subject) {
    return List.of(new Change.Delete(1, subject, 1, "k", stamp(subject)));
  }
}
