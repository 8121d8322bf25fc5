package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.participant.DiskIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskIdTest {
  @TempDir Path dir;

  @Test
  void anEmptiedDataFolderBesideTheLogIsTheSameDisk() throws IOException {
    Layout layout = layout(Files.createDirectory(dir.resolve("data")));
    DiskIdentity first = DiskId.of(layout);
    MoreFiles.deleteDirectoryContents(layout.data());
    assertThat(DiskId.of(layout)).isEqualTo(first);

    DiskId.wiped(layout);
    assertThat(DiskId.of(layout).id()).isNotEqualTo(first.id());
    assertThat(DiskId.of(layout).wipedId()).isEqualTo(first.id());
  }

  @Test
  void replacingOnlyTheDataDiskGivesANewId() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeFalse(
        !Files.isWritable(memory) || Files.getFileStore(memory).equals(Files.getFileStore(dir)),
        "There is no second file system");
    Layout layout = layout(Files.createTempDirectory(memory, "data"));
    try {
      DiskIdentity first = DiskId.of(layout);
      assertThat(DiskId.of(layout)).isEqualTo(first);

      MoreFiles.deleteDirectoryContents(layout.data());
      DiskIdentity second = DiskId.of(layout);
      assertThat(second.id()).isNotEqualTo(first.id());
      assertThat(second.wipedId()).isZero();
      assertThat(DiskId.of(layout)).isEqualTo(second);

      // The disk is taken out, which leaves a bare mount point beside the log.
      Path bare = Files.createDirectory(dir.resolve("data"));
      var without = new Layout(bare, layout.log(), layout.backups(), layout.auditSpool());
      DiskIdentity third = DiskId.of(without);
      assertThat(third.id()).isNotEqualTo(second.id());
      assertThat(DiskId.of(without)).isEqualTo(third);
    } finally {
      FileTrees.delete(layout.data());
    }
  }

  private Layout layout(Path data) throws IOException {
    return new Layout(
        data,
        Files.createDirectory(dir.resolve("log")),
        Files.createDirectory(dir.resolve("backups")),
        dir.resolve("spool"));
  }
}
