package dev.cenotaph.iceberg;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * The states of a table that did not lead to the catalog's present one. A restored catalog knows
 * nothing of them. But every commit leaves a metadata file beside the data that it needs, and that
 * file names the ones before it.
 */
final class OtherStates {
  /** A table property: the owners give up the other states that were written until this time. */
  private static final String ABANDONED = "cenotaph.abandoned-until-ms";

  /** How many commits later the retry of a lost one is looked for. */
  private static final int RETRY_WITHIN = 20;

  private final SealedTable table;
  private final TreeSet<String> unplaced = new TreeSet<>();

  /** The last state of each other line, by its file. */
  private final Map<String, TableMetadata> ends = new HashMap<>();

  /** The present state's file and those that led to it, the latest first. */
  private final List<String> line;

  private OtherStates(SealedTable table) throws IOException {
    this.table = table;
    // The listing comes first, so that no later commit looks like another line's.
    for (String path : table.io().list(folder(table))) {
      if (path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz")) {
        unplaced.add(path);
      }
    }
    line = place(table.refresh());
    while (!unplaced.isEmpty()) {
      String path = unplaced.last();
      TableMetadata state = read(path);
      place(state);
      if (table.identity.uuid().equals(state.uuid())) {
        ends.put(path, state);
      }
    }
  }

  /** Where the catalog writes the table's metadata files. */
  static String folder(SealedTable table) {
    String file = table.current().metadataFileLocation();
    if (file == null) {
      throw new Uncovered("its catalog names no metadata file, so a restore could not be seen");
    }
    String path = table.io().path(file);
    return path.substring(0, path.lastIndexOf('/'));
  }

  /** Throws unless every state that the catalog could be put forward to can do without these. */
  static void requireNoneNeeds(Set<String> files, SealedTable table, Workers workers)
      throws IOException, InterruptedException {
    OtherStates others = new OtherStates(table);
    long abandoned =
        Objects.requireNonNullElse(Longs.tryParse(table.current().property(ABANDONED, "")), 0L);
    for (TableMetadata state : others.ends.values()) {
      if (state.lastUpdatedMillis() > abandoned
          && !others.wasRetried(state)
          && others.mayNeed(state, files, workers)) {
        throw new Uncovered(
            "its state %s, which a restore of the catalog or a failed commit left, needs files that are due to be deleted. Put that state back, or give it up by setting the table's property %s to %s"
                .formatted(
                    TableFiles.nameOf(state.metadataFileLocation()),
                    ABANDONED,
                    Collections.max(
                        others.ends.values().stream()
                            .map(TableMetadata::lastUpdatedMillis)
                            .toList())));
      }
    }
  }

  /** Accounts for a state's file and all that led to it, and returns them, the latest first. */
  private List<String> place(TableMetadata state) {
    List<String> files = new ArrayList<>(List.of(table.io().path(state.metadataFileLocation())));
    unplaced.remove(files.get(0));
    for (List<String> earlier = before(state); !earlier.isEmpty(); ) {
      String oldest = earlier.get(earlier.size() - 1);
      boolean goesOn = unplaced.contains(oldest);
      files.addAll(earlier);
      earlier.forEach(unplaced::remove);
      earlier.forEach(ends::remove);
      earlier = goesOn && !unplaced.isEmpty() ? before(read(oldest)) : List.of();
    }
    return files;
  }

  /** A table that was moved also names files of its former folder, which match none here. */
  private List<String> before(TableMetadata state) {
    String folder = folder(table);
    return Lists.reverse(state.previousFiles()).stream()
        .map(entry -> folder + "/" + TableFiles.nameOf(entry.file()))
        .toList();
  }

  /** A commit that lost a race was never the table's state. Its retry has the same snapshot id. */
  private boolean wasRetried(TableMetadata state) {
    int parent = line.indexOf(Iterables.getFirst(before(state), ""));
    if (parent < 0) {
      return false;
    }
    Set<Long> added = new HashSet<>();
    state.snapshots().forEach(one -> added.add(one.snapshotId()));
    try {
      read(line.get(parent)).snapshots().forEach(one -> added.remove(one.snapshotId()));
      return Lists.reverse(line.subList(Math.max(0, parent - RETRY_WITHIN), parent)).stream()
          .map(this::read)
          .anyMatch(later -> added.stream().anyMatch(id -> later.snapshot(id) != null));
    } catch (RuntimeException e) {
      if (TableFiles.isMissing(e)) {
        return false;
      }
      throw e;
    }
  }

  private boolean mayNeed(TableMetadata state, Set<String> files, Workers workers)
      throws IOException, InterruptedException {
    // A hub may yet commit what it wrote under that state's seal.
    if (files.stream()
        .anyMatch(file -> file.contains("/cenotaph-") && SealedTable.isUnderSealOf(state, file))) {
      return true;
    }
    try {
      Listing listing = Listing.of(state, table.io(), workers);
      return !Collections.disjoint(files, listing.reachedFrom(listing.snapshots));
    } catch (IOException | RuntimeException e) {
      // Its other snapshots may be whole.
      if (TableFiles.isMissing(e)) {
        return true;
      }
      throw e;
    }
  }

  private TableMetadata read(String path) {
    return TableMetadataParser.read(table.io(), path);
  }
}
