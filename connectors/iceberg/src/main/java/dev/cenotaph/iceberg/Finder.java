package dev.cenotaph.iceberg;

import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.iceberg.parquet.DeadRows;
import dev.cenotaph.iceberg.parquet.RawFile;
import dev.cenotaph.iceberg.parquet.Room;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;

/** Finds the files that have dead rows by one round's fences. A file never changes. Thread-safe. */
final class Finder {
  final Fences fences;
  private final Map<String, Boolean> dirty = new ConcurrentHashMap<>();

  Finder(Fences fences) {
    this.fences = fences;
  }

  DeadRows rows(SealedTable table) {
    return new DeadRows(table.io(), table.current().schema(), table.columns(), fences);
  }

  /** A copy under this seal was made by these fences, perhaps before a crash. */
  boolean knownClean(SealedTable table, ContentFile<?> file) {
    if (file.location().startsWith(table.ownFolder())
        && SealedTable.isUnderSealOf(table.current(), file.location())) {
      dirty.put(table.io().path(file.location()), false);
    }
    return !dirty.getOrDefault(table.io().path(file.location()), true);
  }

  @SuppressWarnings("try")
  BitSet deadIn(SealedTable table, DataFile file) throws IOException, InterruptedException {
    try (RawFile raw = Coverage.open(table, file);
        Room room = raw.roomFor(table.columns())) {
      BitSet dead = rows(table).in(file);
      dirty.put(table.io().path(file.location()), !dead.isEmpty());
      return dead;
    }
  }

  /** Those of a listing's files that have dead rows. One that has gone has none. */
  Set<String> dirtyIn(SealedTable table, Listing listing, Shift shift)
      throws IOException, InterruptedException {
    var unknown =
        listing.files().values().stream()
            .filter(file -> file.content() == FileContent.DATA && !knownClean(table, file))
            .filter(file -> !dirty.containsKey(table.io().path(file.location())))
            .map(DataFile.class::cast)
            .toList();
    shift.<DataFile, BitSet>eachFile(
        "searching the snapshots of " + table.name,
        unknown,
        file -> deadIn(table, file),
        (file, dead) -> {});
    Set<String> found = new HashSet<>(listing.files().keySet());
    found.removeIf(path -> !dirty.getOrDefault(path, false));
    return found;
  }
}
