package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void anInterruptedThreadCanSyncAndStaysInterrupted(@TempDir Path folder) throws IOException {
    Thread.currentThread().interrupt();
    try {
      DurableFiles.sync(folder);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }
}
