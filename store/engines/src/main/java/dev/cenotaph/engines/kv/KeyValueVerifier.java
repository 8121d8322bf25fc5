package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.List;
import org.rocksdb.RocksDBException;

/** Counts the rows themselves, in a view of the table that is its own. */
record KeyValueVerifier(Table rows) {
  long[] count(List<Target> targets, WorkBudget budget) throws RocksDBException, IOException {
    return rows.read(/* oneSubject= */ true, budget, stored -> count(stored, targets, budget));
  }

  private static long[] count(Scanner stored, List<Target> targets, WorkBudget budget)
      throws RocksDBException {
    long[] counts = new long[targets.size()];
    for (int i = 0; i < counts.length; i++) {
      byte[] prefix = RowKeys.prefix(targets.get(i).subject());
      for (boolean more = stored.seek(prefix, prefix); more; more = stored.next()) {
        budget.spend(1);
        if (stored.leadingLong() <= targets.get(i).throughGeneration()) {
          counts[i]++;
        }
      }
    }
    return counts;
  }
}
