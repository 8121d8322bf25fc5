package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** One JSON value on the agent's own disk, which no restore of the database takes back. */
record Memo<T>(Disk disk, String name, Class<T> type) {
  /** It is empty if the file is missing or damaged. */
  Optional<T> read() throws IOException {
    try (Disk.File file = disk.openExisting(fileName())) {
      byte[] record = file == null ? null : RecordFile.readOne(file, "postgres " + name, 1);
      return Optional.ofNullable(record).map(json -> Json.parse(json, type));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  void write(T value) throws IOException {
    byte[] contents = RecordFile.ofOne("postgres " + name, 1, Json.MAPPER.writeValueAsBytes(value));
    Io.checked(() -> disk.replace(fileName(), contents));
  }

  boolean exists() {
    return disk.exists(fileName());
  }

  private String fileName() {
    return "postgres-" + name;
  }
}
