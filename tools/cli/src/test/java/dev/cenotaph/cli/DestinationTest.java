package dev.cenotaph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestinationTest {
  @TempDir Path dir;

  @Test
  void aLinkStaysAndItsTargetGetsTheDocument() throws IOException {
    Path target = Files.writeString(dir.resolve("target"), "old");
    Path link = Files.createSymbolicLink(dir.resolve("link"), target);

    writeTo(link);

    assertThat(link).isSymbolicLink();
    assertThat(target).hasContent("x");
  }

  @Test
  void aLinksTargetIsCreated() throws IOException {
    writeTo(Files.createSymbolicLink(dir.resolve("link"), Path.of("new")));

    assertThat(dir.resolve("new")).hasContent("x");
  }

  @Test
  void aNamedPipeStaysAndItsReaderGetsTheDocument() throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    // Opened for both, a pipe waits for no other end.
    try (var reader = new RandomAccessFile(pipe.toFile(), "rw")) {
      writeTo(pipe);

      assertThat(Files.isRegularFile(pipe)).isFalse();
      assertThat(reader.read()).isEqualTo('x');
    }
  }

  private static void writeTo(Path file) throws IOException {
    var destination = new Destination();
    destination.output = file;
    assertThat(destination.write(out -> out.write('x'))).contains(file);
  }
}
