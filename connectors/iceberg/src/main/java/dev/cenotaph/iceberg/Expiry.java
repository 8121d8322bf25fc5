package dev.cenotaph.iceberg;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Chooses the snapshots that must go, and removes them. Those with no dead row stay for time
 * travel.
 */
final class Expiry {
  private final SealedTable table;
  private final Listing listing;
  private final List<Snapshot> dirty;

  Expiry(SealedTable table, Finder finder, Shift shift) throws IOException, InterruptedException {
    this.table = table;
    listing = Listing.of(table, shift.workers());
    Set<Long> pinned = pins(listing.metadata).keySet();
    Set<Snapshot> holding = new HashSet<>(listing.holding(finder.dirtyIn(table, listing, shift)));
    dirty =
        listing.snapshots.stream()
            .filter(one -> holding.contains(one) || listsRewrittenFiles(one))
            .filter(one -> !pinned.contains(one.snapshotId()))
            .toList();
  }

  /** A tag may have kept such a snapshot after the files themselves had gone. */
  private boolean listsRewrittenFiles(Snapshot snapshot) {
    return listing.manifestsOf(snapshot).stream()
        .anyMatch(
            one -> Rewrite.listsRemovedFiles(one) && one.path().startsWith(table.ownFolder()));
  }

  boolean isNeeded() {
    return !dirty.isEmpty();
  }

  /** The owners may expire these snapshots during the wait, and leave their files. */
  void rememberFiles() throws IOException, InterruptedException {
    Tidy.schedule(table, listing.reachedFrom(dirty));
  }

  /**
   * The snapshots that only their owners may give up, each with what it is called. Those are the
   * heads of branches and tags, and writes that are staged for an audit and not yet published.
   */
  static Map<Long, String> pins(TableMetadata table) {
    Set<Long> reached = new HashSet<>();
    Map<Long, String> pins = new HashMap<>();
    table
        .refs()
        .forEach(
            (name, ref) -> {
              pins.put(ref.snapshotId(), (ref.isTag() ? "the tag " : "the branch ") + name);
              SnapshotUtil.ancestorsOf(ref.snapshotId(), table::snapshot)
                  .forEach(one -> reached.add(one.snapshotId()));
            });
    table.snapshotLog().forEach(entry -> reached.add(entry.snapshotId()));
    // Several writes may share one wap.id, and a publication may have been rolled back.
    Set<String> published = new HashSet<>();
    if (table.currentSnapshot() != null) {
      SnapshotUtil.ancestorsOf(table.currentSnapshot().snapshotId(), table::snapshot)
          .forEach(one -> published.add(note(one, SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)));
    }
    for (Snapshot one : table.snapshots()) {
      String staged = note(one, SnapshotSummary.STAGED_WAP_ID_PROP);
      if (!staged.isEmpty()
          && !published.contains(Long.toString(one.snapshotId()))
          && !reached.contains(one.snapshotId())) {
        pins.put(one.snapshotId(), "the unpublished snapshot " + one.snapshotId());
      }
    }
    return pins;
  }

  private static String note(Snapshot snapshot, String key) {
    return snapshot.summary() == null ? "" : snapshot.summary().getOrDefault(key, "");
  }

  /**
   * Removes the snapshots from before the seal's cut, which have had their time, and finishes the
   * seal. Their files are listed first, since nothing else will know of them afterwards.
   */
  SealedTable run(Seal seal) throws IOException, InterruptedException {
    Set<Snapshot> going = new HashSet<>();
    dirty.stream().filter(one -> one.sequenceNumber() <= seal.cut()).forEach(going::add);
    if (going.isEmpty()) {
      return table.move(seal.finished());
    }
    // The snapshots that removed those files still list them, with their rows' least and greatest
    // values.
    long oldest = going.stream().mapToLong(Snapshot::sequenceNumber).min().orElseThrow();
    listing.snapshots.stream()
        .filter(one -> one.sequenceNumber() > oldest && one.sequenceNumber() <= seal.cut())
        .filter(one -> listing.manifestsOf(one).stream().anyMatch(Rewrite::listsRemovedFiles))
        .forEach(going::add);
    Tidy.schedule(table, listing.reachedFrom(going));
    Set<Long> ids = going.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
    return table.move(seal.finished(), now -> Sets.difference(ids, pins(now).keySet()));
  }
}
