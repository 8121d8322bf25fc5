package dev.cenotaph.participant.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.BackupCatalog.Deletion;
import dev.cenotaph.participant.BackupCatalog.Entry;
import dev.cenotaph.protocol.v1.BackupList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownBackupsTest {
  private static final Entry MONDAY = backup("monday", 10);
  private static final Entry TUESDAY = backup("tuesday", 20);

  private final KnownBackups known = new KnownBackups(true);

  @Test
  void aBackupThatARestoreUnlistedStaysUntilItExpires() {
    known.remember(new KnownBackups(true).update(List.of(MONDAY, TUESDAY), List.of(), 30));

    assertThat(names(known.update(List.of(MONDAY), List.of(), 119)))
        .containsExactly("monday@10", "tuesday@20");
    // Monday's has expired too, but the store says that it still exists.
    assertThat(names(known.update(List.of(MONDAY), List.of(), 120))).containsExactly("monday@10");
  }

  @Test
  void aDeletionCoversOnlyItsIdAndWhatWasTakenByThen() {
    known.update(List.of(MONDAY, TUESDAY), List.of(), 30);
    List<Entry> nextWeek = List.of(backup("monday", 40));
    assertThat(names(known.update(nextWeek, List.of(), 50)))
        .containsExactly("monday@10", "tuesday@20", "monday@40");

    assertThat(names(known.update(nextWeek, List.of(new Deletion("monday", 39)), 50)))
        .containsExactly("tuesday@20", "monday@40");
    assertThat(names(known.update(List.of(), List.of(), 50)))
        .containsExactly("tuesday@20", "monday@40");
  }

  @Test
  void aDeletedBackupStaysUnlistedWhenARestoreBringsItsNoteBack() {
    KnownBackups earlier = new KnownBackups(true);
    known.remember(earlier.update(List.of(TUESDAY), List.of(new Deletion("monday", 25)), 30));

    assertThat(names(known.update(List.of(MONDAY), List.of(), 40))).containsExactly("tuesday@20");
  }

  @Test
  void aBuiltInStoresListIsWhole() {
    KnownBackups builtIn = new KnownBackups(false);
    builtIn.remember(known.update(List.of(MONDAY, TUESDAY), List.of(), 30));

    assertThat(names(builtIn.update(List.of(TUESDAY), List.of(), 30)))
        .containsExactly("tuesday@20");
  }

  private static Entry backup(String id, long takenAtMs) {
    return new Entry(id, takenAtMs, takenAtMs + 100, Positions.NONE, Positions.NONE, 0);
  }

  private static List<String> names(BackupList list) {
    return list.getBackupsList().stream()
        .map(one -> one.getId() + "@" + one.getTakenAtMs())
        .toList();
  }
}
