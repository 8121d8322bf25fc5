package dev.cenotaph.core;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeingTest {
  private static final int BYTES = (int) (2 * Freeing.STEP_BYTES + 1);

  @Test
  void fileIsCutShortOnlyOnceItIsReplaced(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[BYTES]);
    Path draft = Files.writeString(folder.resolve("draft"), "new");
    try (FileChannel reader = FileChannel.open(file)) {
      new Freeing().replaced(file, () -> false);
      assertThat(reader.size()).isEqualTo(BYTES);

      new Freeing().replaced(file, () -> Files.move(draft, file, ATOMIC_MOVE).equals(file));
      assertThat(reader.size()).isEqualTo(1);
      assertThat(file).hasContent("new");
    }
  }

  @Test
  void onlyAFilesLastNameIsCutShort(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[BYTES]);
    Freeing freeing = new Freeing();

    freeing.delete(Files.createLink(folder.resolve("hard"), file));
    freeing.delete(Files.createSymbolicLink(folder.resolve("soft"), file));
    assertThat(file).hasSize(BYTES);

    freeing.step(file);
    assertThat(file).hasSize(BYTES - Freeing.STEP_BYTES);

    freeing.delete(file);
    assertThat(folder).isEmptyDirectory();
  }
}
