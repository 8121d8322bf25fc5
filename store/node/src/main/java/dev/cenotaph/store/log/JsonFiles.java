package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.util.Optional;

/** Small JSON files on a {@link Disk}, each replaced in one step. */
public final class JsonFiles {
  private JsonFiles() {}

  /** Throws {@link IllegalArgumentException}, naming the file, if it is there but malformed. */
  public static <T> Optional<T> read(Disk folder, String name, Class<T> type) {
    try {
      return Optional.ofNullable(folder.contents(name)).map(json -> Json.parse(json, type));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(folder + "/" + name + ": " + e.getMessage(), e);
    }
  }

  public static void write(Disk folder, String name, Object value) {
    folder.replace(name, Io.call(() -> Json.MAPPER.writeValueAsBytes(value)));
  }
}
