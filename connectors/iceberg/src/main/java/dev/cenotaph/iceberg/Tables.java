package dev.cenotaph.iceberg;

import dev.cenotaph.iceberg.files.Storage;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** A lake's tables, and the connections that reach them. Thread-safe. */
final class Tables implements Closeable {
  private final LakeSettings settings;
  private final Catalog catalog;
  private final Storage storage;
  private final Map<String, TableFiles> folders = new ConcurrentHashMap<>();

  /** By a table's id, the sequence number through which it had only files of its own folder. */
  private final Map<String, Long> ownThrough = new ConcurrentHashMap<>();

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

  /**
   * Throws if another table has imported any of a table's files. That table is refused, and it
   * needs them in order to be mended.
   */
  void requireNoneImported(Set<String> files, SealedTable from, Workers workers)
      throws InterruptedException {
    for (String name : settings.tables().keySet()) {
      if (!name.equals(from.name) && !Collections.disjoint(files, imported(name, workers))) {
        throw new Tidy.Needed(
            name
                + " has imported some of its files, which are due to be deleted. Rewrite that table's files, and expire its older snapshots without deleting theirs");
      }
    }
  }

  private Set<String> imported(String name, Workers workers) throws InterruptedException {
    try {
      TableMetadata table = catalog.load(name);
      TableFiles io = new TableFiles(storage, table.location());
      String id = table.uuid() + table.location();
      long through = ownThrough.getOrDefault(id, -1L);
      // Format 1 numbers no commit, and a restore takes numbers back.
      boolean goesOn = through > 0 && through <= table.lastSequenceNumber();
      Set<String> paths = Listing.of(table, goesOn ? through : -1, io, workers).files().keySet();
      paths.removeIf(io::owns);
      ownThrough.put(id, paths.isEmpty() ? table.lastSequenceNumber() : -1);
      return paths;
    } catch (NoSuchTableException dropped) {
      return Set.of();
    } catch (IOException | RuntimeException e) {
      throw new Tidy.Needed(
          "its old files stay until "
              + name
              + ", which may use them, can be read: "
              + Failures.explain(e));
    }
  }

  @Override
  public void close() throws IOException {
    try (storage) {
      catalog.close();
    }
  }
}
