package dev.cenotaph.iceberg;

import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.RawFile;
import dev.cenotaph.iceberg.parquet.Room;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The independent count of erased rows, in every file of every snapshot. It takes nothing from a
 * rewrite, and reads the hub's own copies like any other file.
 */
final class Count {
  /** More would not fit in a hub's memory. A round still removes their rows. */
  private static final int MOST_OWNERS = 250_000;

  private static final int ATTEMPTS = 20;

  final RowFences fences;
  final Map<Job.Owner, Long> found = new HashMap<>();

  /** The {@link Pins} that have such rows. */
  final Set<String> holders = new TreeSet<>();

  private boolean whole = true;

  /** Every commit up to this sequence number is counted. */
  private long through = -1;

  private Set<Long> snapshotsSeen = Set.of();

  Count(RowFences fences) {
    this.fences = fences;
  }

  /** False if {@link #found} leaves owners out. */
  boolean isWhole() {
    return whole;
  }

  /** Whether the table lacks commits that were counted, as after a restore of its catalog. */
  boolean isAhead(SealedTable table) {
    return table.current().lastSequenceNumber() < through;
  }

  /** Counts the files that were committed since the last call, which at first is all of them. */
  void catchUp(SealedTable table, Shift shift) throws IOException, InterruptedException {
    // A catalog takes a snapshot that has no parent even if its sequence number is old.
    OptionalLong firstNew =
        table.current().snapshots().stream()
            .filter(one -> !snapshotsSeen.contains(one.snapshotId()))
            .mapToLong(Snapshot::sequenceNumber)
            .min();
    if (firstNew.isEmpty()) {
      return;
    }
    long after = hasGap(table.current()) ? -1 : Math.min(through, firstNew.getAsLong() - 1);
    Set<Long> snapshots =
        table.current().snapshots().stream()
            .map(Snapshot::snapshotId)
            .collect(Collectors.toCollection(HashSet::new));
    Set<String> counted = new HashSet<>();
    Set<String> dirty = new HashSet<>();
    Map<Job.Owner, Long> more = new HashMap<>();
    Set<String> missing = Set.of();
    for (int attempt = 1; ; attempt++) {
      Listing listing = Listing.after(after, table, shift.workers());
      Map<String, ContentFile<?>> files = listing.files();
      files.values().forEach(file -> Coverage.ofEntry(table, file));
      // A file that its owners expired meanwhile has left the table, and its rows are in others.
      for (String path : missing) {
        if (files.containsKey(path) || attempt > ATTEMPTS) {
          throw Uncovered.file(
              path, "is missing. Restore it, or expire the snapshots that have it");
        }
      }
      List<Map.Entry<String, ContentFile<?>>> unread =
          shift.<Map.Entry<String, ContentFile<?>>, Map<Job.Owner, Long>>eachFile(
              "the count of " + table.name,
              files.entrySet().stream().filter(one -> !counted.contains(one.getKey())).toList(),
              file -> count(table, file.getValue()),
              (file, rows) -> {
                counted.add(file.getKey());
                if (!rows.isEmpty()) {
                  dirty.add(file.getKey());
                  add(rows, more);
                }
              });
      missing = unread.stream().map(Map.Entry::getKey).collect(Collectors.toSet());
      if (missing.isEmpty()) {
        Map<Long, String> pins = Pins.of(listing.metadata);
        Snapshot main = listing.metadata.currentSnapshot();
        listing.holding(dirty).stream()
            .filter(one -> !one.equals(main) && pins.containsKey(one.snapshotId()))
            .forEach(one -> holders.add(pins.get(one.snapshotId())));
        add(more, found);
        listing.snapshots.forEach(one -> snapshots.add(one.snapshotId()));
        snapshotsSeen = snapshots;
        through = listing.metadata.lastSequenceNumber();
        return;
      }
    }
  }

  /**
   * Whether a new snapshot's parent expired unseen. If the catalog was restored meanwhile, the
   * files that it inherits may have sequence numbers that were counted in another history.
   */
  private boolean hasGap(TableMetadata state) {
    return state.snapshots().stream()
        .filter(one -> !snapshotsSeen.contains(one.snapshotId()) && !Seal.is(one))
        .map(Snapshot::parentId)
        .anyMatch(id -> id != null && !snapshotsSeen.contains(id) && state.snapshot(id) == null);
  }

  @SuppressWarnings("try")
  private Map<Job.Owner, Long> count(SealedTable table, ContentFile<?> file)
      throws IOException, InterruptedException {
    try (RawFile raw = Coverage.open(table, file);
        Room room = raw.roomFor(table.columns())) {
      return file.content() == FileContent.DATA ? raw.count(table.columns(), fences) : Map.of();
    }
  }

  private void add(Map<Job.Owner, Long> rows, Map<Job.Owner, Long> to) {
    rows.forEach(
        (owner, count) -> {
          if (to.size() < MOST_OWNERS || to.containsKey(owner)) {
            to.merge(owner, count, Long::sum);
          } else {
            whole = false;
          }
        });
  }
}
