package dev.cenotaph.engines;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.engines.repeats.Verdict;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampFileTest {
  private static final Tombstones ANN_ERASED = Rows.tombstones(Map.of("ann", 2L));

  @TempDir Path folder;

  @Test
  void theFileNamesNoWriteThatCameAfterTheRowsBeganToBeSaved() throws IOException {
    StampFile stamps = open();
    stamps.add(write("ann"));
    stamps.add(write("bob"));
    stamps.saveAfter(() -> stamps.add(write("cy")), folder);
    stamps.purge(ANN_ERASED);

    assertThat(List.of("ann", "bob", "cy"))
        .map(subject -> open().copy().judge(stamp(subject)))
        .containsExactly(Verdict.NEW, Verdict.STORED, Verdict.NEW);
  }

  @Test
  void aPurgeRemovesTheDraftOfAFirstSaveThatNeverFinished() throws IOException {
    StampFile stamps = open();
    stamps.add(write("ann"));
    Path obstacle = Files.createDirectory(folder.resolve("stamps"));
    assertThatIOException().isThrownBy(() -> stamps.saveAfter(() -> {}, folder));
    Files.delete(obstacle);
    assertThat(folder).isNotEmptyDirectory();

    open().purge(ANN_ERASED);

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFileOfVersionOneIsReadAndPurged() throws IOException {
    SavedWrites.Builder old = SavedWrites.newBuilder().addAllForgottenBeforeMs(nCopies(256, 0L));
    for (String subject : List.of("ann", "bob")) {
      IdempotencyKey key = stamp(subject).key();
      old.addKeysBuilder()
          .setSubject(subject)
          .setGeneration(1)
          .setHigh(key.high())
          .setLow(key.low());
    }
    Files.write(folder.resolve("stamps"), RecordFile.ofOne("stamps", 1, old.build().toByteArray()));
    assertThat(open().copy().judge(stamp("ann"))).isEqualTo(Verdict.STORED);

    open().purge(ANN_ERASED);

    assertThat(open().copy().judge(stamp("ann"))).isEqualTo(Verdict.NEW);
    assertThat(open().copy().judge(stamp("bob"))).isEqualTo(Verdict.STORED);
  }

  @Test
  void aPurgeSparesTheKeysOfAReopenedSubject() throws IOException {
    Stamp reopened = new Stamp(null, 0, false, IdempotencyKey.of("ann", 3, "once"));
    StampFile stamps = open();
    stamps.add(write("ann"));
    stamps.add(List.of(new Change.Delete(2, "ann", 3, "k", reopened)));
    stamps.saveAfter(() -> {}, folder);

    stamps.purge(ANN_ERASED);

    for (StoredWrites table : List.of(stamps.copy(), open().copy())) {
      assertThat(table.judge(stamp("ann"))).isEqualTo(Verdict.NEW);
      assertThat(table.judge(reopened)).isEqualTo(Verdict.STORED);
    }
  }

  @Test
  void anyDamagedByteIsNoticed() throws IOException {
    StampFile stamps = open();
    stamps.add(write("ann"));
    stamps.saveAfter(() -> {}, folder);
    byte[] sound = Files.readAllBytes(folder.resolve("stamps"));

    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 0x40;
      Files.write(folder.resolve("stamps"), damaged);
      assertThatIOException().isThrownBy(this::open).withMessageContaining("damaged");
    }
  }

  private StampFile open() throws IOException {
    return new StampFile(folder, StoredWrites.Bounds.DEFAULT);
  }

  private static Stamp stamp(String subject) {
    return new Stamp(null, 0, false, IdempotencyKey.of(subject, 1, "once"));
  }

  private static List<Change> write(String subject) {
    return List.of(new Change.Delete(1, subject, 1, "k", stamp(subject)));
  }
}
