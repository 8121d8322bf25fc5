package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * A random number in a copy's log folder, by which the authority tells a new disk from an old one.
 * A restore leaves it alone.
 */
public record DiskId(int format, long id) {
  private static final int FORMAT = 1;

  public DiskId {
    Formats.check(format, FORMAT);
  }

  /** Draws one if the folder, which must exist, has none. It is never 0. */
  public static long of(Layout layout) throws IOException {
    Path file = layout.log().resolve("disk.json");
    if (!Files.exists(file)) {
      var drawn = new DiskId(FORMAT, new SecureRandom().nextLong(1, Long.MAX_VALUE));
      DurableFiles.replace(file, Json.MAPPER.writeValueAsBytes(drawn));
    }
    return Json.read(file, DiskId.class).id();
  }
}
