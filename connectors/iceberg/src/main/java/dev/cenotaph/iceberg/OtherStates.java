package dev.cenotaph.iceberg;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The states of a table that did not lead to the catalog's present one. A restored catalog knows
 * nothing of them. But every commit leaves a metadata file beside the data that it needs, and that
 * file names the ones before it.
 *
 * <p>A commit that failed can leave the same file as one that a restore undid. So a state is passed
 * over only on its writer's word that it failed, or its owners' that they give it up.
 */
final class OtherStates {
  /** A table property: the owners give up the other states that were written until this time. */
  private static final String ABANDONED = "cenotaph.abandoned-until-ms";

  private static final Pattern UNIQUE = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}");

  /** Ends the name of an empty file beside the manifest list of a hub's commit that failed. */
  static final String REFUSED = ".refused.avro";

  /** An empty file in the hubs' folder, named for the time of a state that lies elsewhere. */
  private static final String MOVE = "moved-at-";

  /** The same, for an expiry whose state before can no longer be read. */
  private static final String UNCHECKED = "expired-at-";

  private OtherStates() {}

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
    note(
        SealedTable.ownFolder(left, state.uuid()) + "/" + MOVE + state.lastUpdatedMillis(),
        state,
        left);
  }

  /** Leaves word that nothing shows which tags the seal's commit dropped. It outlasts the seal. */
  static void noteUncheckedExpiry(SealedTable table) {
    TableMetadata state = table.current();
    long at = state.snapshot(table.identity.seal()).timestampMillis();
    note(table.ownFolder() + "/" + UNCHECKED + at, state, table.io());
  }

  /** Leaves word that the catalog refused a hub's snapshot, in case it kept a metadata file. */
  static void noteRefusal(Snapshot refused, TableMetadata now, TableFiles io) {
    // A commit that was sent twice can be refused although it has landed.
    if (now.snapshot(refused.snapshotId()) == null) {
      note(refused.manifestListLocation() + REFUSED, now, io);
    }
  }

  private static void note(String file, TableMetadata state, TableFiles io) {
    if (abandoned(state) != Long.MAX_VALUE && !io.newInputFile(file).exists()) {
      try {
        io.newOutputFile(file).create().close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static long latest(String kind, SealedTable table) throws IOException {
    Pattern name = Pattern.compile(kind + "([0-9]{1,18})");
    return table.io().list(table.ownFolder()).stream()
        .map(path -> name.matcher(TableFiles.nameOf(path)))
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
   */
  static void requireNoneNeeds(Set<String> going, SealedTable table, Workers workers)
      throws IOException, InterruptedException {
    long abandoned = abandoned(table.current());
    if (abandoned == Long.MAX_VALUE) {
      return;
    }
    long unchecked = latest(UNCHECKED, table);
    if (unchecked > abandoned) {
      throw new Tidy.Needed(
          "its metadata file from before an expiry has gone, so a tag or branch that was made at that moment may have been dropped, and need files that are due to be deleted. If you miss none, set the table's property %s to %s"
              .formatted(ABANDONED, unchecked));
    }
    long moved = latest(MOVE, table);
    if (moved > abandoned) {
      throw new Tidy.Needed(
          "its metadata once left its folder, and the states that lie elsewhere may need files that are due to be deleted. If a restore undid the move, put the newer state back. Otherwise give them up by setting the table's property %s to %s"
              .formatted(ABANDONED, moved));
    }
    List<TableMetadata> ends = lastOfEachLine(table, abandoned);
    for (int i = 0; i < ends.size(); i++) {
      TableMetadata state = ends.get(i);
      if (mayNeed(state, going, table.io(), workers)) {
        int earlier = ends.size() - i - 1;
        throw new Tidy.Needed(
            "its other state %s needs files that are due to be deleted. A restore or a failed commit left it. Put it back, or give it up by setting the table's property %s to %s%s"
                .formatted(
                    nameOf(state),
                    ABANDONED,
                    state.lastUpdatedMillis(),
                    earlier == 0
                        ? ""
                        : ". That gives up %s more, back to %s"
                            .formatted(earlier, nameOf(ends.get(ends.size() - 1)))));
      }
    }
  }

  private static String nameOf(TableMetadata state) {
    return TableFiles.nameOf(state.metadataFileLocation());
  }

  /** The other lines' last states, if they were written after a time, the latest first. */
  private static List<TableMetadata> lastOfEachLine(SealedTable table, long afterMs)
      throws IOException {
    TableFiles io = table.io();
    // The listing comes first, so that no later commit looks like another line's.
    List<String> files =
        io.listAll().stream()
            .filter(path -> path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz"))
            .sorted(Comparator.reverseOrder())
            .toList();
    TableMetadata present = table.refresh();
    Set<String> followed = new HashSet<>(Set.of(io.path(present.metadataFileLocation())));
    follow(present, io, followed);
    Map<String, TableMetadata> ends = new HashMap<>();
    for (String path : files) {
      TableMetadata state =
          followed.contains(path) ? null : MetadataFiles.read(io, path).orElse(null);
      if (state == null) {
        continue;
      }
      if (!present.uuid().equals(state.uuid()) || state.lastUpdatedMillis() <= afterMs) {
        follow(state, io, followed);
      } else if (!isDisowned(state, io)) {
        follow(state, io, followed);
        ends.put(path, state);
      }
    }
    ends.keySet().removeAll(followed);
    return ends.values().stream()
        .sorted(Comparator.comparingLong(TableMetadata::lastUpdatedMillis).reversed())
        .toList();
  }

  /** Adds the files that led to a state, up to one whose own past has been added. */
  private static void follow(TableMetadata state, TableFiles io, Set<String> followed) {
    for (String path : MetadataFiles.before(state, io)) {
      if (!followed.add(path)) {
        return;
      }
    }
  }

  /** After a failure, Java's writers delete the snapshot's manifest list, and a hub marks it. */
  private static boolean isDisowned(TableMetadata state, TableFiles io) {
    Snapshot last =
        state.snapshots().stream()
            .max(Comparator.comparingLong(Snapshot::sequenceNumber))
            .orElse(null);
    if (last == null || !io.owns(io.spelling(last.manifestListLocation()))) {
      return false;
    }
    if (io.newInputFile(last.manifestListLocation() + REFUSED).exists()) {
      return true;
    }
    // An expiry deletes lists too, and may have left this state's main whole.
    return isGone(last, io) && (isGone(state.currentSnapshot(), io) || added(state, last, io));
  }

  private static boolean isGone(@Nullable Snapshot snapshot, TableFiles io) {
    return snapshot != null
        && io.owns(io.spelling(snapshot.manifestListLocation()))
        && !io.newInputFile(snapshot.manifestListLocation()).exists();
  }

  private static boolean added(TableMetadata state, Snapshot snapshot, TableFiles io) {
    return Streams.stream(MetadataFiles.before(state, io))
        .findFirst()
        .flatMap(parent -> MetadataFiles.read(io, parent))
        .filter(parent -> parent.snapshot(snapshot.snapshotId()) == null)
        .isPresent();
  }

  private static boolean mayNeed(
      TableMetadata state, Set<String> files, TableFiles io, Workers workers)
      throws IOException, InterruptedException {
    // A hub may yet commit what it wrote under that state's seal.
    if (files.stream()
        .anyMatch(file -> file.contains("/cenotaph-") && SealedTable.isUnderSealOf(state, file))) {
      return true;
    }
    try {
      Listing listing = Listing.of(state, -1, io, workers);
      return !Collections.disjoint(files, listing.reachedFrom(listing.snapshots));
    } catch (IOException | RuntimeException e) {
      // Its other snapshots may be whole, and its files may lie both here and elsewhere.
      if (TableFiles.isMissing(e)
          || Throwables.getCausalChain(e).stream().anyMatch(Uncovered.class::isInstance)) {
        return true;
      }
      throw e;
    }
  }
}
