package dev.cenotaph.engines.kv;

import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.util.List;

/** Counts the rows themselves, in a view of the table that is its own. */
record KeyValueVerifier(Rocks rocks, Table rows) implements Verifier {
  @Override
  public long[] count(List<Target> targets) throws IOException {
    return rocks.call(
        () -> {
          long[] counts = new long[targets.size()];
          try (Scanner stored = rows.subjects()) {
            for (int i = 0; i < counts.length; i++) {
              byte[] prefix = RowKeys.prefix(targets.get(i).subject());
              for (boolean more = stored.seek(prefix, prefix); more; more = stored.next()) {
                if (stored.leadingLong() <= targets.get(i).throughGeneration()) {
                  counts[i]++;
                }
              }
            }
          }
          return counts;
        });
  }
}
