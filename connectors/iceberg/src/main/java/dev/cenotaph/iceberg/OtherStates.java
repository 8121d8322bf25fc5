package dev.cenotaph.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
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

  private static final Pattern UNIQUE = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}");

  /** Two commits on one state that lie closer than this raced, and no restore came between. */
  private static final Duration RACE = Duration.ofSeconds(30);

  /** How long a race's loser is kept if it has rows, in case a restore did come between. */
  private static final Duration LOSER_KEPT = Duration.ofHours(1);

  /** An empty file in the hubs' folder, named for the time of a state that lies elsewhere. */
  private static final Pattern MOVE = Pattern.compile("moved-at-([0-9]{1,18})");

  private record Version(String path, long atMs) {}

  private final SealedTable table;
  private final Set<String> listed;
  private final TreeSet<String> unplaced = new TreeSet<>();

  /** The last state of each other line, by its file. */
  private final Map<String, TableMetadata> ends = new HashMap<>();

  /** The present state and those that led to it, the latest first. */
  private final List<Version> line;

  private OtherStates(SealedTable table) throws IOException {
    this.table = table;
    // The listing comes first, so that no later commit looks like another line's.
    for (String path : table.io().listAll()) {
      if (path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz")) {
        unplaced.add(path);
      }
    }
    listed = Set.copyOf(unplaced);
    line = place(table.refresh());
    while (!unplaced.isEmpty()) {
      String path = unplaced.pollLast();
      read(table.io(), path)
          .ifPresent(
              state -> {
                place(state);
                if (table.identity.uuid().equals(state.uuid())) {
                  ends.put(path, state);
                }
              });
    }
  }

  /** Throws unless a restore of the catalog would leave the newer states' files to be seen. */
  static void requireTraces(TableMetadata table, TableFiles io) {
    String file = table.metadataFileLocation();
    if (abandoned(table) != Long.MAX_VALUE
        && (file == null || !UNIQUE.matcher(TableFiles.nameOf(io.path(file))).find())) {
      throw new Uncovered(
          "its catalog may reuse its metadata files' names, so a round after a restore could destroy the newer state. Use another catalog, or give up all such states by setting the table's property %s to %s"
              .formatted(ABANDONED, Long.MAX_VALUE));
    }
  }

  /** Leaves word in a folder that the table went on elsewhere, where no listing would find it. */
  static void noteMove(TableMetadata state, TableFiles left) {
    String note =
        SealedTable.ownFolder(left, state.uuid()) + "/moved-at-" + state.lastUpdatedMillis();
    if (abandoned(state) != Long.MAX_VALUE && !left.newInputFile(note).exists()) {
      try {
        left.newOutputFile(note).create().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static long lastMove(SealedTable table) throws IOException {
    return table.io().list(table.ownFolder()).stream()
        .map(path -> MOVE.matcher(TableFiles.nameOf(path)))
        .filter(Matcher::matches)
        .mapToLong(note -> Long.parseLong(note.group(1)))
        .max()
        .orElse(0);
  }

  private static long abandoned(TableMetadata table) {
    return Objects.requireNonNullElse(Longs.tryParse(table.property(ABANDONED, "")), 0L);
  }

  /**
   * Throws unless every state that the catalog could be put forward to can do without {@code
   * going}.
   *
   * @param kept the other files that the table has
   */
  static void requireNoneNeeds(
      Set<String> going, Set<String> kept, SealedTable table, Workers workers)
      throws IOException, InterruptedException {
    long abandoned = abandoned(table.current());
    if (abandoned == Long.MAX_VALUE) {
      return;
    }
    long moved = lastMove(table);
    if (moved > abandoned) {
      throw new Tidy.Needed(
          "its metadata once left its folder, and the states that lie elsewhere may need files that are due to be deleted. If a restore undid the move, put the newer state back. Otherwise give them up by setting the table's property %s to %s"
              .formatted(ABANDONED, moved));
    }
    OtherStates others = new OtherStates(table);
    List<TableMetadata> latestFirst = new ArrayList<>(others.ends.values());
    latestFirst.sort(Comparator.comparingLong(TableMetadata::lastUpdatedMillis).reversed());
    for (TableMetadata state : latestFirst) {
      if (state.lastUpdatedMillis() > abandoned
          && !others.isLeftOver(state, Sets.union(going, kept))
          && others.mayNeed(state, going, workers)) {
        throw new Tidy.Needed(
            "its other state %s needs files that are due to be deleted. If a restore left it, put it back, or give it up by setting the table's property %s to %s. A commit that lost a race is given up within an hour"
                .formatted(
                    TableFiles.nameOf(state.metadataFileLocation()),
                    ABANDONED,
                    state.lastUpdatedMillis()));
      }
    }
  }

  /** Accounts for a state's file and all that led to it, and returns them, the latest first. */
  private List<Version> place(TableMetadata state) {
    String file = table.io().path(state.metadataFileLocation());
    List<Version> versions = new ArrayList<>(List.of(new Version(file, state.lastUpdatedMillis())));
    unplaced.remove(file);
    for (List<Version> earlier = before(state); !earlier.isEmpty(); ) {
      String oldest = earlier.get(earlier.size() - 1).path;
      boolean goesOn = unplaced.contains(oldest);
      versions.addAll(earlier);
      earlier.forEach(one -> unplaced.remove(one.path));
      earlier.forEach(one -> ends.remove(one.path));
      earlier = goesOn ? read(table.io(), oldest).map(this::before).orElse(List.of()) : List.of();
    }
    return versions;
  }

  private List<Version> before(TableMetadata state) {
    return Lists.reverse(state.previousFiles()).stream()
        .map(entry -> new Version(table.io().spelling(entry.file()), entry.timestampMillis()))
        .toList();
  }

  /**
   * Whether plain use explains a state: it is a commit that failed, or an ancestor whose
   * successors' files the owners have deleted.
   *
   * @param known the files that the present line has, or has had since the last deletion
   */
  private boolean isLeftOver(TableMetadata state, Set<String> known) {
    long at = state.lastUpdatedMillis();
    String parent = before(state).stream().map(Version::path).findFirst().orElse("");
    int fork = Iterables.indexOf(line, one -> one.path.equals(parent));
    boolean cutOff = at < line.get(line.size() - 1).atMs;
    if (fork <= 0 && !cutOff) {
      return false;
    }
    String lastWrite =
        state.snapshots().stream()
            .filter(one -> !one.manifestListLocation().startsWith(table.ownFolder()))
            .max(Comparator.comparingLong(Snapshot::sequenceNumber))
            .map(one -> table.io().spelling(one.manifestListLocation()))
            .filter(list -> !known.contains(list))
            .orElse(null);
    // Java's writers delete what they wrote for a commit that failed.
    if (lastWrite != null && !table.io().newInputFile(lastWrite).exists()) {
      return true;
    }
    boolean overdue = System.currentTimeMillis() - at > LOSER_KEPT.toMillis();
    if (fork <= 0) {
      return lastWrite == null || (overdue && !listed.contains(parent));
    }
    long lead = line.get(fork - 1).atMs - at;
    return Math.abs(lead) < RACE.toMillis() && (lastWrite == null || lead < 0 || overdue);
  }

  private boolean mayNeed(TableMetadata state, Set<String> files, Workers workers)
      throws IOException, InterruptedException {
    // A hub may yet commit what it wrote under that state's seal.
    if (files.stream()
        .anyMatch(file -> file.contains("/cenotaph-") && SealedTable.isUnderSealOf(state, file))) {
      return true;
    }
    try {
      Listing listing = Listing.of(state, -1, table.io(), workers);
      return !Collections.disjoint(files, listing.reachedFrom(listing.snapshots));
    } catch (IOException | RuntimeException e) {
      // Its other snapshots may be whole.
      if (TableFiles.isMissing(e)) {
        return true;
      }
      throw e;
    }
  }

  /** Empty if the owners have just deleted it, or if the catalog died while it wrote it. */
  static Optional<TableMetadata> read(TableFiles io, String path) {
    try {
      return Optional.of(TableMetadataParser.read(io, path));
    } catch (RuntimeException e) {
      if (TableFiles.isMissing(e)
          || Throwables.getRootCause(e) instanceof JsonProcessingException) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
