package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.repeats.KeyBounds;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.store.replication.Snapshot;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a data folder or a backup durably holds.
 *
 * @param marker how much of which log the rows reflect
 * @param residue removed rows whose bytes are still in the files
 * @param stamps never changed
 * @param heldModulus 0 until the other half of a split has been dropped
 */
public record DataFolder(
    List<Row> rows,
    LogMarker marker,
    Positions progress,
    List<Row> residue,
    Positions purged,
    StoredWrites stamps,
    int heldModulus) {
  static final DataFolder EMPTY =
      new DataFolder(
          List.of(),
          LogMarker.NONE,
          Positions.NONE,
          List.of(),
          Positions.NONE,
          new StoredWrites(new StoredWrites.Bounds(1 << 20, 1 << 10, KeyBounds.newest(16))),
          0);

  DataFolder holding(List<Row> now, LogMarker newMarker, Positions newProgress) {
    return new DataFolder(now, newMarker, newProgress, residue, purged, stamps, heldModulus);
  }

  DataFolder remembering(StoredWrites now) {
    return new DataFolder(rows, marker, progress, residue, purged, now, heldModulus);
  }

  DataFolder holdingOnly(int modulus) {
    return new DataFolder(rows, marker, progress, residue, purged, stamps, modulus);
  }

  DataFolder at(LogMarker newMarker) {
    return holding(rows, newMarker, progress);
  }

  DataFolder holding(Stream<Row> now) {
    return holding(now.toList(), marker, progress);
  }

  DataFolder littered(Row removed) {
    return new DataFolder(
        rows,
        marker,
        progress,
        Stream.concat(residue.stream(), Stream.of(removed)).toList(),
        purged,
        stamps,
        heldModulus);
  }

  DataFolder purgedOf(Positions swept) {
    return new DataFolder(rows, marker, progress, List.of(), swept, stamps, heldModulus);
  }

  /** As a replica gets it. The checks expect a planted row only on the node where it was put. */
  DataFolder asSeed() {
    return new DataFolder(
        unplanted(rows), marker, progress, unplanted(residue), purged, stamps, heldModulus);
  }

  Snapshot snapshot() {
    return new Snapshot("backup at " + marker.offset(), marker, 0);
  }

  private static List<Row> unplanted(List<Row> some) {
    return some.stream().filter(row -> !row.planted()).toList();
  }
}
