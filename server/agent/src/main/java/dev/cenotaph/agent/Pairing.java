package dev.cenotaph.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A second agent's record of the address at which it has seen the first one at work. Any other
 * server has no heartbeat either, and an agent that took it over would depose a healthy one, and
 * confirm erasures from the wrong data.
 */
final class Pairing {
  private static final String FORMAT = "1";

  private final Path folder;
  private final Path file;
  private final byte[] record;

  Pairing(Path folder, String address) {
    this.folder = folder;
    file = folder.resolve("pairing");
    record = (FORMAT + " " + address + "\n").getBytes(UTF_8);
  }

  boolean exists() throws IOException {
    return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), record);
  }

  void save() throws IOException {
    DurableFiles.createFolder(folder);
    DurableFiles.replace(file, record);
  }
}
