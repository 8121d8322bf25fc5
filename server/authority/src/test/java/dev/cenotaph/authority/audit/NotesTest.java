package dev.cenotaph.authority.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.audit.v1.Acknowledgement;
import dev.cenotaph.authority.audit.v1.Acknowledgement.Source;
import dev.cenotaph.authority.audit.v1.Acknowledgements;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.authority.audit.v1.NewCheckpoint;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.storage.RocksTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotesTest {
  @Test
  void aSlowClockMovesNoTimeOfAcknowledgement(@TempDir Path folder) throws IOException {
    try (RocksTable table = RocksTable.empty(folder)) {
      Notes notes = new Notes(table);
      notes.apply(mark(2, 1050, Source.SOURCE_LATER));
      notes.apply(mark(2, 1000, Source.SOURCE_ANSWER));

      notes.apply(mark(1, 30, Source.SOURCE_LATER));
      notes.apply(mark(2, 20, Source.SOURCE_ANSWER));
      NewCheckpoint.Builder checkpoint =
          NewCheckpoint.newBuilder()
              .setCheckpoint(Checkpoint.newBuilder().setNumber(1).setAtMs(10))
              .setFencePosition(2)
              .setSource(Source.SOURCE_LATER);
      notes.apply(Note.newBuilder().setCheckpoint(checkpoint).build());

      assertThat(notes.acknowledgedAtMs(1)).contains(1000L);
      assertThat(notes.acknowledgedAtMs(2)).contains(1000L);
    }
  }

  @Test
  void aKeysRecordsEndAtItsRotationAndAreMergedInARecovery(@TempDir Path folder)
      throws IOException {
    try (RocksTable one = RocksTable.empty(folder.resolve("one"));
        RocksTable other = RocksTable.empty(folder.resolve("other"))) {
      AuditState rotated = new AuditState(one);
      AuditState forked = new AuditState(other);
      Note first = FreshKey.after(0, "olga").note();
      String id = Notes.idOf(first.getKey().getKey());
      List.of(first, signed(id, "aa"), FreshKey.after(1, "olga").note(), signed(id, "bb"))
          .forEach(rotated.notes()::apply);
      List.of(first, signed(id, "cc")).forEach(forked.notes()::apply);

      new AuditMerge(rotated, forked).keys();

      assertThat(rotated.notes().signed().digests(id, "", 9)).containsExactly("aa", "cc");
      assertThat(rotated.notes().signed().digests(id, "aa", 9)).containsExactly("cc");
    }
  }

  private static Note signed(String keyId, String digest) {
    Note.Builder note = Note.newBuilder();
    note.getSignedBuilder().setKeyId(keyId).addDigests(digest);
    return note.build();
  }

  private static Note mark(long position, long atMs, Source source) {
    Acknowledgement.Builder mark =
        Acknowledgement.newBuilder().setPosition(position).setAtMs(atMs).setSource(source);
    return Note.newBuilder()
        .setAcknowledgements(Acknowledgements.newBuilder().addMarks(mark))
        .build();
  }
}
