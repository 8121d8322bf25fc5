package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.participant.DiskIdentity;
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
public record DiskId(int format, long id, long wipedId) {
  private static final int FORMAT = 1;

  public DiskId {
    Formats.check(format, FORMAT);
  }

  /** Draws one if the folder, which must exist, has none. It is never 0. */
  public static DiskIdentity of(Layout layout) throws IOException {
    if (!Files.exists(file(layout))) {
      draw(layout, 0);
    }
    DiskId kept = Json.read(file(layout), DiskId.class);
    return new DiskIdentity(kept.id(), kept.wipedId());
  }

  /** Says that every file that held a row has been deleted. */
  public static void wiped(Layout layout) throws IOException {
    draw(layout, of(layout).id());
  }

  private static void draw(Layout layout, long wipedId) throws IOException {
    var drawn = new DiskId(FORMAT, new SecureRandom().nextLong(1, Long.MAX_VALUE), wipedId);
    DurableFiles.replace(file(layout), Json.MAPPER.writeValueAsBytes(drawn));
  }

  private static Path file(Layout layout) {
    return layout.log().resolve("disk.json");
  }
}
