package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Positions;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a data folder or a backup durably holds.
 *
 * @param marker the number of log records that the rows reflect
 * @param residue removed rows whose bytes are still in the files
 */
public record DataFolder(
    List<Row> rows, int marker, Positions progress, List<Row> residue, Positions purged) {
  static final DataFolder EMPTY =
      new DataFolder(List.of(), 0, Positions.NONE, List.of(), Positions.NONE);

  DataFolder holding(List<Row> now, int newMarker, Positions newProgress) {
    return new DataFolder(now, newMarker, newProgress, residue, purged);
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
        purged);
  }

  DataFolder purgedOf(Positions swept) {
    return new DataFolder(rows, marker, progress, List.of(), swept);
  }
}
