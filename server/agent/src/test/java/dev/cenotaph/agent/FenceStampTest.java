package dev.cenotaph.agent;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stamp is made at one fence, and what is put back is from then. */
class FenceStampTest {
  @TempDir Path dir;

  private Path folder;
  private Path file;
  private FenceStamp stamp;

  @BeforeEach
  void stampOneFence() throws Exception {
    folder = Files.createDirectories(dir.resolve("log/fences"));
    file = dir.resolve("log/fences-stamp");
    Files.writeString(folder.resolve("fences-0"), "ann");
    stamp = new FenceStamp(folder);
    assertThat(stamp.vouchesFor(1)).isFalse();
    stamp.renew(1);
    // Some file systems keep whole seconds.
    Thread.sleep(1100);
  }

  @Test
  void itOutlastsARestartAndLaterFencesUntilItIsWithdrawn() throws IOException {
    Files.writeString(folder.resolve("fences-0"), "ann bo");
    assertThat(new FenceStamp(folder).vouchesFor(2)).isTrue();

    stamp.withdraw();

    assertThat(stamp.vouchesFor(2)).isFalse();
  }

  @Test
  void itDoesNotVouchForALogThatHasShrunk() throws IOException {
    stamp.renew(2);

    assertThat(stamp.vouchesFor(1)).isFalse();
  }

  @Test
  void norForACopyOfTheFolderThatKeptItsTimes() throws IOException {
    FileTime time = Files.getLastModifiedTime(folder);
    FileTrees.delete(folder);
    Files.writeString(Files.createDirectory(folder).resolve("fences-0"), "ann");
    Files.setLastModifiedTime(folder, time);

    assertThat(stamp.vouchesFor(1)).isFalse();
    stamp.renew(1);
    assertThat(stamp.vouchesFor(1)).isTrue();
  }

  @Test
  void norForAFileThatWasMovedIntoIt() throws IOException {
    Path old = Files.copy(folder.resolve("fences-0"), dir.resolve("old"), COPY_ATTRIBUTES);
    Files.move(old, folder.resolve("fences-0"), REPLACE_EXISTING);

    assertThat(stamp.vouchesFor(1)).isFalse();
  }

  @Test
  void norForASnapshotOfTheVolume() throws IOException {
    byte[] contents = Files.readAllBytes(file);
    FileTime time = Files.getLastModifiedTime(file);
    stamp.renew(2);
    Files.setLastModifiedTime(Files.write(file, contents), time);

    boolean vouches = stamp.vouchesFor(1);

    KnownBug.expectedToFail("ops6-1", () -> assertThat(vouches).isFalse());
  }
}
