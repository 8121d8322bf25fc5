package dev.cenotaph.authority.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivePlaceTest {
  @Test
  void anEmptyMountPointDoesNotPassForANewArchive(@TempDir Path dir) throws IOException {
    Path mount = Files.createDirectory(dir.resolve("mount"));
    var place = new ArchivePlace(mount.resolve("cluster/authority-0"), dir.resolve("archived-in"));
    place.prepare();
    Files.move(mount.resolve("cluster"), dir.resolve("unmounted"));

    assertThatIOException().isThrownBy(place::prepare).withMessageContaining("Mount it");
    assertThat(mount).isEmptyDirectory();

    Files.createDirectory(mount.resolve("cluster"));
    place.prepare();
    assertThat(place.folder()).isDirectory();
  }

  @Test
  void aNewlyConfiguredFolderBeginsANewArchive(
      @TempDir Path first, @TempDir Path second, @TempDir Path data) throws IOException {
    for (Path root : List.of(first, second)) {
      var place =
          new ArchivePlace(root.resolve("cluster/authority-0"), data.resolve("archived-in"));
      place.prepare();
      assertThat(place.folder()).isDirectory();
    }
  }
}
