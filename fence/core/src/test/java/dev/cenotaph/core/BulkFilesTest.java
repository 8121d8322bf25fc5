package dev.cenotaph.core;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkFilesTest {
  private static final int BYTES = (int) (2 * BulkFiles.FREE_STEP_BYTES + 1);

  @Test
  void fileIsCutShortOnlyOnceItIsReplaced(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[BYTES]);
    Path draft = Files.writeString(folder.resolve("draft"), "new");
    try (FileChannel reader = FileChannel.open(file)) {
      BulkFiles.replaced(file, () -> false);
      assertThat(reader.size()).isEqualTo(BYTES);

      BulkFiles.replaced(file, () -> Files.move(draft, file, ATOMIC_MOVE).equals(file));
      assertThat(reader.size()).isEqualTo(1);
      assertThat(file).hasContent("new");
    }
  }

  @Test
  void onlyAFilesLastNameIsCutShort(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[BYTES]);

    BulkFiles.delete(Files.createLink(folder.resolve("hard"), file));
    Path soft = Files.createSymbolicLink(folder.resolve("soft"), file);
    assertThatThrownBy(() -> BulkFiles.delete(soft)).hasMessageContaining("is a symbolic link");
    Files.delete(soft);
    assertThat(file).hasSize(BYTES);

    BulkFiles.step(file);
    assertThat(file).hasSize(BYTES - BulkFiles.FREE_STEP_BYTES);

    BulkFiles.delete(file);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFolderThatOutlastsItsTimeIsFinishedByALaterCall(@TempDir Path root) throws IOException {
    Path folder = Files.createDirectory(root.resolve("backup"));
    Path file = Files.write(folder.resolve("file"), new byte[BYTES]);

    assertThat(BulkFiles.deleteFolder(folder, false, System.nanoTime())).isFalse();
    assertThat(file).hasSize(BYTES - BulkFiles.FREE_STEP_BYTES);

    assertThat(BulkFiles.deleteFolder(folder, false, System.nanoTime() + Long.MAX_VALUE / 2))
        .isTrue();
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void writesAndCopiesKeepEveryByteAcrossSyncs(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[2 * DiskBudget.STEP_BYTES + 7];
    new Random(1).nextBytes(bytes);
    try (OutputStream out = BulkFiles.create(folder.resolve("a"))) {
      out.write(bytes[0]);
      out.write(bytes, 1, bytes.length - 1);
    }
    BulkFiles.copy(folder.resolve("a"), folder.resolve("b"));

    assertThat(Files.readAllBytes(folder.resolve("b"))).isEqualTo(bytes);
  }

  /** A backup goes on without a blob that has just been deleted, and must not gain an empty one. */
  @Test
  void copyOfAMissingFileLeavesNothing(@TempDir Path folder) {
    assertThatThrownBy(() -> BulkFiles.copy(folder.resolve("a"), folder.resolve("b")))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(folder).isEmptyDirectory();
  }
}
