package dev.cenotaph.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PairingTest {
  @Test
  void itOutlastsARestartButNotAChangeOfAddress(@TempDir Path dir) throws IOException {
    Path folder = dir.resolve("data");
    assertThat(new Pairing(folder, "redis://cache:6379").exists()).isFalse();
    new Pairing(folder, "redis://cache:6379").save();

    assertThat(new Pairing(folder, "redis://cache:6379").exists()).isTrue();
    assertThat(new Pairing(folder, "redis://cache:6379/1").exists()).isFalse();
  }
}
