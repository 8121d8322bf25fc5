package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonFilesTest {
  private static final History HISTORY =
      new History(History.FORMAT, 77, List.of(new History.Epoch(5, 0, 1)));

  @TempDir Path dir;

  @Test
  void everyFlippedBitOfAnUpgradedFileIsNoticed() throws IOException {
    Disk folder = new FolderDisk(dir);
    Path file = Files.write(dir.resolve(History.FILE), Json.MAPPER.writeValueAsBytes(HISTORY));
    assertThat(JsonFiles.upgrade(folder, History.FILE, History.class)).contains(HISTORY);
    assertThat(History.read(folder)).isEqualTo(HISTORY);

    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(file, flipped);
      assertThatThrownBy(() -> History.read(folder), "bit %d", bit)
          .isInstanceOf(JsonFiles.DamagedException.class);
    }
  }

  @Test
  void anOlderFileIsReadThoughItCannotBeWrittenAgain() throws IOException {
    Files.write(dir.resolve(History.FILE), Json.MAPPER.writeValueAsBytes(HISTORY));
    Files.createDirectories(dir.resolve(History.FILE + ".new/in-the-way"));

    assertThat(JsonFiles.upgrade(new FolderDisk(dir), History.FILE, History.class))
        .contains(HISTORY);
  }

  @Test
  void aLaterReleasesFileIsRefusedAndNotTakenForDamage() {
    Disk folder = new FolderDisk(dir);
    JsonFiles.write(folder, Lineage.FILE, Map.of("format", 99, "spans", List.of()));
    assertThatThrownBy(() -> Lineage.read(folder))
        .isExactlyInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("not 99");
  }
}
