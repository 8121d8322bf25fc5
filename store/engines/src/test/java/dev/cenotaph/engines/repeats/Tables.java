package dev.cenotaph.engines.repeats;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.engines.repeats.StoredWrites.Bounds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;

/** Saves and loads tables in memory. */
final class Tables {
  private Tables() {}

  static byte[] bytes(StoredWrites table) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Io.run(() -> table.encoded().writeTo(out));
    return out.toByteArray();
  }

  static SavedWrites message(StoredWrites table) {
    return Io.call(() -> SavedWrites.parseFrom(bytes(table)));
  }

  static StoredWrites reloaded(Bounds bounds, StoredWrites table) {
    return new StoredWrites(
        bounds, Io.call(() -> SavedTable.read(new ByteArrayInputStream(bytes(table)))));
  }
}
