package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrickleFileTest {
  @TempDir Path folder;

  @Test
  void writesAndCopiesKeepEveryByteAcrossSyncs() throws IOException {
    byte[] bytes = new byte[2 * TrickleFile.SYNC_BYTES + 7];
    new Random(1).nextBytes(bytes);
    try (TrickleFile out = new TrickleFile(folder.resolve("a"))) {
      out.write(bytes[0]);
      out.write(bytes, 1, bytes.length - 1);
    }
    TrickleFile.copy(folder.resolve("a"), folder.resolve("b"));

    assertThat(Files.readAllBytes(folder.resolve("b"))).isEqualTo(bytes);
  }

  /** A backup goes on without a blob that has just been deleted, and must not gain an empty one. */
  @Test
  void copyOfAMissingFileLeavesNothing() {
    assertThatThrownBy(() -> TrickleFile.copy(folder.resolve("a"), folder.resolve("b")))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(folder).isEmptyDirectory();
  }
}
