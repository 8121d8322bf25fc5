package dev.cenotaph.participant.maintenance;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.protocol.Generations;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The scanned rows that should not exist, and how many of them each erasure should have removed.
 */
record Suspects(List<RowScan.Row> rows, SortedMap<Long, Long> byErasure) {
  /**
   * Picks the suspects out of some scanned rows. A row counts for every erasure that should have
   * removed it.
   *
   * @param confirmed as it was before the rows were read: a row of any other erasure may simply
   *     have been waiting for its sweep
   */
  static Suspects among(List<RowScan.Row> scanned, FenceLog fences, Positions confirmed) {
    Suspects found = new Suspects(new ArrayList<>(), new TreeMap<>());
    for (RowScan.Row row : scanned) {
      if (row.generation() <= Generations.deadThrough(fences.generation(row.subject()))) {
        found.judge(row, fences.history(row.subject()), confirmed);
      }
    }
    return found;
  }

  Positions erasures() {
    return Positions.of(Longs.toArray(byErasure.keySet()));
  }

  private void judge(RowScan.Row row, long[] history, Positions confirmed) {
    boolean suspect = false;
    // Erasures and reopenings alternate. The last erasure, if it stands, covers any generation.
    for (int i = 0; i < history.length; i += 2) {
      boolean covers = row.generation() <= Generations.FIRST + i + 1 || i == history.length - 1;
      if (covers && confirmed.contains(history[i])) {
        byErasure.merge(history[i], 1L, Long::sum);
        suspect = true;
      }
    }
    if (suspect) {
      rows.add(row);
    }
  }
}
