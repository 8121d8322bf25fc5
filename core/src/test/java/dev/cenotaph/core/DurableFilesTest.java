package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void aFileSystemSyncTakesAnyFolderNameAndReportsItsFailure(@TempDir Path temp)
      throws IOException {
    Path folder = Files.createDirectory(temp.resolve("-d $(x) y"));
    DurableFiles.syncFileSystem(folder);
    Files.delete(folder);
    assertThatThrownBy(() -> DurableFiles.syncFileSystem(folder))
        .hasMessageContaining("Cannot sync the file system of " + folder);
  }
}
