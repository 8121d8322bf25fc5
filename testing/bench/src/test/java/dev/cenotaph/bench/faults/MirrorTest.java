package dev.cenotaph.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorTest {
  @Test
  void anUpdateCatchesEveryKindOfChange(@TempDir Path temp) throws IOException {
    Path from = temp.resolve("from");
    Path to = temp.resolve("to");
    Files.writeString(Files.createDirectories(from.resolve("gone")).resolve("file"), "x");
    Files.writeString(from.resolve("same"), "kept");
    Files.writeString(from.resolve("rewritten"), "old");
    Folders.Mirror mirror = new Folders.Mirror(from, to);
    mirror.update();

    FileTrees.delete(from.resolve("gone"));
    Files.writeString(from.resolve("rewritten"), "new");
    Files.writeString(Files.createDirectories(from.resolve("added")).resolve("file"), "y");
    mirror.update();

    assertThat(to.resolve("gone")).doesNotExist();
    assertThat(to.resolve("same")).hasContent("kept");
    assertThat(to.resolve("rewritten")).hasContent("new");
    assertThat(to.resolve("added/file")).hasContent("y");
  }
}
