package dev.cenotaph.iceberg;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;

/**
 * Chooses the snapshots that must go, and removes them. Engines keep facts in the ancestors of
 * {@code main}, so it takes only an unbroken oldest part of those, as their own expiry does.
 */
final class Expiry {
  private final SealedTable table;
  private final Shift shift;
  private final Listing listing;
  private final List<Snapshot> dirty;

  Expiry(SealedTable table, Finder finder, Shift shift) throws IOException, InterruptedException {
    this.table = table;
    this.shift = shift;
    listing = Listing.of(table, shift.workers());
    Set<Long> pinned = Pins.of(listing.metadata).keySet();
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
        .anyMatch(one -> one.hasDeletedFiles() && one.path().startsWith(table.ownFolder()));
  }

  boolean isNeeded() {
    return !dirty.isEmpty();
  }

  /** The owners may expire these snapshots during the wait, and leave their files. */
  void rememberFiles() throws IOException, InterruptedException {
    Tidy.schedule(table, listing.reachedFrom(dirty));
  }

  /**
   * Removes the snapshots from before a round's cut, which have had their time, and moves the seal.
   * Their files are listed first, since nothing else will know of them afterwards.
   */
  SealedTable run(long cut, Seal finished) throws IOException, InterruptedException {
    Set<Snapshot> going = choose(cut);
    Set<Long> ids = going.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
    if (!going.isEmpty()) {
      Tidy.schedule(table, listing.reachedFrom(going));
      StreamMarks.keepBeyond(ids, table);
    }
    shift.requireLeave();
    return table.move(finished, now -> Sets.difference(ids, Pins.of(now).keySet()));
  }

  private Set<Snapshot> choose(long cut) {
    Set<Snapshot> unwanted = new HashSet<>();
    dirty.stream().filter(one -> one.sequenceNumber() <= cut).forEach(unwanted::add);
    // The snapshots that removed those files still list them, with their rows' least and greatest
    // values.
    long oldest = unwanted.stream().mapToLong(Snapshot::sequenceNumber).min().orElse(cut);
    listing.snapshots.stream()
        .filter(one -> one.sequenceNumber() > oldest && one.sequenceNumber() <= cut)
        .filter(one -> listing.manifestsOf(one).stream().anyMatch(ManifestFile::hasDeletedFiles))
        .forEach(unwanted::add);
    // A staged write goes with its publication, and never without. Alone it would look unpublished.
    Set<Snapshot> going = new HashSet<>();
    unwanted.stream().filter(one -> !Pins.isStaged(one)).forEach(going::add);
    boolean reached = false;
    for (Snapshot one : Pins.mainLine(listing.metadata)) {
      Long source = Pins.sourceOf(one);
      List<Snapshot> together =
          Stream.of(one, source == null ? null : listing.metadata.snapshot(source))
              .filter(Objects::nonNull)
              .toList();
      reached |= one.sequenceNumber() <= cut && together.stream().anyMatch(unwanted::contains);
      if (reached) {
        going.addAll(together);
      }
    }
    Set<Long> pinned = Pins.of(listing.metadata).keySet();
    going.removeIf(one -> pinned.contains(one.snapshotId()));
    return going;
  }
}
