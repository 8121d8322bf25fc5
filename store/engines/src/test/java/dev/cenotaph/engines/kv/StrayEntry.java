package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.Change;
import java.nio.file.Path;
import java.util.List;

/** Stores a row under the wrong hash, where no look-up would go. */
public final class StrayEntry {
  private StrayEntry() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    Rocks.Family family = new Rocks.Family("rows-1", Rocks.Layout.BY_SUBJECT);
    try (Rocks rocks = new Rocks(folder, List.of(family));
        Batch batch = rocks.newBatch()) {
      byte[] key = RowKeys.of(row.subject(), row.key());
      key[0] ^= 1;
      byte[] value = row.value().load().toByteArray();
      batch
          .value(2 * Long.BYTES + value.length)
          .putLong(row.generation())
          .putLong(row.offset())
          .put(value);
      batch.put(rocks.table(family), key);
      batch.write();
      rocks.flush();
    }
  }
}
