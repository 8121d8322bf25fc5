package dev.cenotaph.engines.queue;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.Rocks;
import java.nio.file.Path;

/** Stores a job with no entry in the index by subject. */
public final class StrayJob {
  private StrayJob() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    try (Rocks rocks = new Rocks(folder, JobTables.FAMILIES);
        Batch batch = rocks.newBatch()) {
      var job =
          new StoredRow(row.offset(), row.subject(), row.generation(), row.key(), row.value(), 0);
      new Job(job, false).encode(batch);
      batch.put(JobTables.of(rocks).records(), JobTables.idKey(row.offset()));
      batch.write();
      rocks.flush();
    }
  }
}
