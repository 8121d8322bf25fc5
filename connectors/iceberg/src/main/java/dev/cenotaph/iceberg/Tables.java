package dev.cenotaph.iceberg;

import com.google.common.base.Splitter;
import dev.cenotaph.iceberg.files.Storage;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** A lake's tables, and the connections that reach them. Thread-safe. */
final class Tables implements Closeable {
  /** A table property: the tables outside the settings that have none of its files, or a star. */
  private static final String UNSHARED = "cenotaph.unshared-with";

  private final LakeSettings settings;
  private final Catalog catalog;
  private final Storage storage;
  private final Map<String, TableFiles> folders = new ConcurrentHashMap<>();

  /** The folder that last had a table's metadata, and whether it has been told of a move. */
  private record Home(String uuid, TableFiles io, boolean left) {}

  private final Map<String, Home> homes = new ConcurrentHashMap<>();

  private record Imports(String file, long atMs, Set<String> paths) {}

  /** Each table's files outside its own folder, in the state that was last listed. */
  private final Map<TableIdentifier, Imports> imports = new ConcurrentHashMap<>();

  Tables(LakeSettings settings, Storage storage) {
    this.settings = settings;
    this.storage = storage;
    catalog = new Catalog(settings);
  }

  /** Throws if it cannot be covered, as far as its metadata and the tables loaded so far show. */
  SealedTable load(String name) {
    return load(name, state -> {});
  }

  /** As {@link #load(String)} for a hub's work, which leaves word of metadata that has moved. */
  SealedTable watch(String name) {
    return load(name, state -> noteIfMoved(name, state));
  }

  private void noteIfMoved(String name, TableMetadata state) {
    String file = state.metadataFileLocation();
    Home last = homes.get(name);
    if (last == null || !last.uuid.equals(state.uuid())) {
      last = new Home(state.uuid(), new TableFiles(storage, state.location()), false);
    }
    boolean away = file != null && !last.io.owns(last.io.spelling(file));
    if (away && !last.left) {
      OtherStates.noteMove(state, last.io);
    }
    homes.put(name, new Home(last.uuid, last.io, away));
    TableFiles now = new TableFiles(storage, state.location());
    if (file != null && now.owns(now.spelling(file))) {
      homes.put(name, new Home(last.uuid, now, false));
    }
  }

  private SealedTable load(String name, Consumer<TableMetadata> seen) {
    TableMetadata state = catalog.load(name);
    seen.accept(state);
    SealedTable table =
        new SealedTable(
            catalog, storage, name, Objects.requireNonNull(settings.tables().get(name)), state);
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

  /** Throws if another table of the catalog has any of a table's files, or cannot be read. */
  void requireNoneImported(Set<String> files, SealedTable from, Workers workers)
      throws InterruptedException {
    Set<TableIdentifier> others = new LinkedHashSet<>();
    settings.tables().keySet().forEach(name -> others.add(TableIdentifier.parse(name)));
    others.addAll(mayShareWith(from));
    others.remove(TableIdentifier.parse(from.name));
    for (TableIdentifier other : others) {
      if (!Collections.disjoint(files, imported(other, from, workers))) {
        throw new Tidy.Needed(
            other
                + " has imported some of its files, which are due to be deleted. Rewrite that table's files and expire its older snapshots, or drop it. Do either without deleting files");
      }
    }
  }

  private List<TableIdentifier> mayShareWith(SealedTable table) {
    List<String> unshared =
        Splitter.on(',').trimResults().splitToList(table.current().property(UNSHARED, ""));
    if (unshared.contains("*")) {
      return List.of();
    }
    try {
      return catalog.list().stream().filter(one -> !unshared.contains(one.toString())).toList();
    } catch (RuntimeException e) {
      throw new Tidy.Needed(
          "its old files stay until the catalog lists its tables, which may use them: %s. If none does, set the table's property %s to *"
              .formatted(Failures.explain(e), UNSHARED));
    }
  }

  private Set<String> imported(TableIdentifier name, SealedTable from, Workers workers)
      throws InterruptedException {
    try {
      TableMetadata table = catalog.load(name);
      TableFiles io = new TableFiles(storage, table.location());
      if (io.overlaps(from.io())) {
        // As after register_table, it may have the manifests too.
        Listing listing = Listing.of(table, -1, io, workers);
        return listing.reachedFrom(listing.snapshots);
      }
      String file = table.metadataFileLocation();
      Imports last = imports.get(name);
      if (last != null && last.file.equals(file) && last.atMs == table.lastUpdatedMillis()) {
        return last.paths;
      }
      Set<String> paths =
          Listing.of(table, -1, io, workers).files().keySet().stream()
              .filter(path -> !io.owns(path))
              .collect(Collectors.toSet());
      if (file != null) {
        imports.put(name, new Imports(file, table.lastUpdatedMillis(), paths));
      }
      return paths;
    } catch (NoSuchTableException dropped) {
      return Set.of();
    } catch (IOException | RuntimeException e) {
      throw new Tidy.Needed(
          "its old files stay until %s, which may use them, can be read: %s%s"
              .formatted(
                  name,
                  Failures.explain(e),
                  settings.tables().containsKey(name.toString())
                      ? ""
                      : ". If it uses none, add its name to the property %s of %s"
                          .formatted(UNSHARED, from.name)));
    }
  }

  @Override
  public void close() throws IOException {
    try (storage) {
      catalog.close();
    }
  }
}
