package dev.cenotaph.iceberg;

import dev.cenotaph.iceberg.files.Storage;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** A lake's tables, and the connections that reach them. Thread-safe. */
final class Tables implements Closeable {
  private final LakeSettings settings;
  private final Catalog catalog;
  private final Storage storage;
  private final Map<String, TableFiles> folders = new ConcurrentHashMap<>();

  Tables(LakeSettings settings, Storage storage) {
    this.settings = settings;
    this.storage = storage;
    catalog = new Catalog(settings);
  }

  /** Throws if it cannot be covered, as far as its metadata and the tables loaded so far show. */
  SealedTable load(String name) {
    SealedTable table =
        new SealedTable(
            catalog, storage, name, Objects.requireNonNull(settings.tables().get(name)));
    folders.put(name, table.io());
    folders.forEach(
        (other, files) -> {
          if (!other.equals(name) && files.overlaps(table.io())) {
            throw new Uncovered(
                "it shares its folder with " + other + ", so either may need the other's files");
          }
        });
    return table;
  }

  @Override
  public void close() throws IOException {
    try (storage) {
      catalog.close();
    }
  }
}
