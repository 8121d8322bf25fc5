package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path root;

  @Test
  void newFoldersAndFilesAreTheirOwnersAlone() throws IOException {
    new FolderDisk(root.resolve("a/b")).open("spool").close();
    DurableFiles.replace(root.resolve("tokens"), new byte[1]);

    assertThat(modes("a")).isEqualTo("rwx------");
    assertThat(modes("a/b")).isEqualTo("rwx------");
    assertThat(modes("a/b/spool")).isEqualTo("rw-------");
    assertThat(modes("tokens")).isEqualTo("rw-------");
  }

  @Test
  void aFileThatIsWrittenOverIsClosedToOthersFirst() throws IOException {
    Path report = Files.writeString(root.resolve("report"), "old text");
    Files.setPosixFilePermissions(report, PosixFilePermissions.fromString("rw-rw-r--"));

    try (OutputStream out = PrivateFiles.newOutputStream(report)) {
      out.write('x');
    }

    assertThat(report).hasContent("x");
    assertThat(modes("report")).isEqualTo("rw-------");
  }

  private String modes(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(name)));
  }
}
