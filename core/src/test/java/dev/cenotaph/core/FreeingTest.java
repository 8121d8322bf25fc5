package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeingTest {
  private static final int BYTES = (int) (2 * Freeing.STEP_BYTES + 1);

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
