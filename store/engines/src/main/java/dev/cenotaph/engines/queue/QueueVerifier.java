package dev.cenotaph.engines.queue;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.participant.Target;
import java.util.List;
import org.rocksdb.RocksDBException;

/** Takes only ids from the index, and judges each job by its own record. */
record QueueVerifier(JobTables tables, WorkBudget budget) {
  long[] count(List<Target> targets) throws RocksDBException {
    long[] counts = new long[targets.size()];
    try (Scanner index = tables.bySubject().subjects()) {
      for (int i = 0; i < counts.length; i++) {
        counts[i] = count(index, targets.get(i));
      }
    }
    return counts;
  }

  private long count(Scanner index, Target target) throws RocksDBException {
    byte[] prefix = RowKeys.prefix(target.subject());
    long count = 0;
    for (boolean more = index.seek(prefix, prefix); more; more = index.next()) {
      budget.spend(1);
      Job job = tables.job(JobTables.id(index.key()));
      if (job != null && job.row().generation() <= target.throughGeneration()) {
        count++;
      }
    }
    return count;
  }
}
