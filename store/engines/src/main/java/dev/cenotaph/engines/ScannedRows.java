package dev.cenotaph.engines;

import dev.cenotaph.participant.RowScan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects the rows that one stretch of a patrol scan finds, for a scan that reads a whole subject
 * at once and whose locators each stand for many rows. Past the limit it drops repeats, so a huge
 * subject costs no memory.
 */
public final class ScannedRows {
  private final List<RowScan.Row> rows = new ArrayList<>();
  private final Set<RowScan.Row> distinct = new HashSet<>();
  private final int limit;

  public ScannedRows(int limit) {
    this.limit = limit;
  }

  public void add(RowScan.Row row) {
    if (distinct.add(row) || !isFull()) {
      rows.add(row);
    }
  }

  public boolean isFull() {
    return rows.size() >= limit;
  }

  public List<RowScan.Row> rows() {
    return rows;
  }
}
