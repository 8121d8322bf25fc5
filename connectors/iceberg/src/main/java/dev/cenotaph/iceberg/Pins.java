package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** The snapshots that only a table's owners may give up. */
final class Pins {
  private Pins() {}

  /**
   * Each with what it is called. They are the tags, the head of {@code main}, the other branches'
   * own commits, what the table asks to keep of each branch, and writes that are staged for an
   * audit and did not lead to the present {@code main}.
   */
  static Map<Long, String> of(TableMetadata table) {
    Map<Long, String> pins = new HashMap<>();
    Set<Long> onMain = new HashSet<>();
    Set<Long> published = new HashSet<>();
    for (Snapshot one : mainLine(table)) {
      onMain.add(one.snapshotId());
      published.add(sourceOf(one));
    }
    for (Snapshot one : table.snapshots()) {
      long id = one.snapshotId();
      if (isStaged(one) && !onMain.contains(id) && !published.contains(id)) {
        pins.put(id, "the unpublished snapshot " + id);
      }
    }
    table
        .refs()
        .forEach(
            (name, ref) -> {
              if (ref.isBranch()) {
                pinHistory(table, name, ref, onMain, pins);
              }
            });
    table
        .refs()
        .forEach(
            (name, ref) ->
                pins.put(ref.snapshotId(), (ref.isTag() ? "the tag " : "the branch ") + name));
    return pins;
  }

  private static void pinHistory(
      TableMetadata table, String name, SnapshotRef ref, Set<Long> onMain, Map<Long, String> pins) {
    int fewest =
        requireNonNullElse(
            ref.minSnapshotsToKeep(),
            table.propertyAsInt(
                TableProperties.MIN_SNAPSHOTS_TO_KEEP,
                TableProperties.MIN_SNAPSHOTS_TO_KEEP_DEFAULT));
    // The age that main asks for is a round's wait.
    Long age = name.equals(SnapshotRef.MAIN_BRANCH) ? null : ref.maxSnapshotAgeMs();
    long now = System.currentTimeMillis();
    for (Snapshot one : SnapshotUtil.ancestorsOf(ref.snapshotId(), table::snapshot)) {
      if (fewest-- > 0) {
        pins.put(one.snapshotId(), "the min-snapshots-to-keep of " + name);
      } else if (!onMain.contains(one.snapshotId())
          || (age != null && now - one.timestampMillis() <= age)) {
        pins.put(one.snapshotId(), "the history of the branch " + name);
      }
    }
  }

  /** The head of {@code main} and its ancestors, the latest first. */
  static List<Snapshot> mainLine(TableMetadata table) {
    Snapshot head = table.currentSnapshot();
    return head == null
        ? List.of()
        : Lists.newArrayList(SnapshotUtil.ancestorsOf(head.snapshotId(), table::snapshot));
  }

  static boolean isStaged(Snapshot snapshot) {
    return !note(snapshot, SnapshotSummary.STAGED_WAP_ID_PROP).isEmpty();
  }

  /** The id of the write that this snapshot published, if it is a cherry-pick. */
  static @Nullable Long sourceOf(Snapshot snapshot) {
    return Longs.tryParse(note(snapshot, SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP));
  }

  private static String note(Snapshot snapshot, String key) {
    return snapshot.summary() == null ? "" : snapshot.summary().getOrDefault(key, "");
  }
}
