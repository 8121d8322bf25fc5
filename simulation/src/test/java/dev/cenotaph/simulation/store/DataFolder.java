package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Positions;
import java.util.List;

/**
 * What a data folder or a backup durably holds.
 *
 * @param marker the number of log records that the rows reflect
 */
public record DataFolder(List<Row> rows, int marker, Positions progress) {
  static final DataFolder EMPTY = new DataFolder(List.of(), 0, Positions.NONE);
}
