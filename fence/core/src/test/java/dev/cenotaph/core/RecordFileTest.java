package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  @TempDir Path folder;

  @Test
  void keepsWholeRecordsAndDropsZerosAfterThem() {
    Disk.File raw = new FolderDisk(folder).open("file");
    RecordFile file = new RecordFile(raw, "test", 1);
    file.appendDurably(new byte[] {1, 2, 3});
    long end = file.end();
    raw.append(new byte[64]);

    try (RecordFile again = new RecordFile(raw, "test", 1)) {
      assertThat(again.read(again.start())).containsExactly(1, 2, 3);
      assertThat(again.end()).isEqualTo(end);
    }
  }

  @Test
  void refusesAnotherVersion() {
    try (Disk.File raw = new FolderDisk(folder).open("file")) {
      new RecordFile(raw, "test", 2).appendDurably(new byte[] {1});
      assertThatIllegalStateException().isThrownBy(() -> new RecordFile(raw, "test", 1));
    }
  }
}
