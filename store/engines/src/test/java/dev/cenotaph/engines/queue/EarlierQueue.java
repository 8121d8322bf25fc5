package dev.cenotaph.engines.queue;

import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.Rocks;
import java.nio.file.Path;

/** Makes a closed queue's files look as earlier releases left them. */
public final class EarlierQueue {
  private EarlierQueue() {}

  public static void forgetLogging(Path folder, long deadLetter) throws Exception {
    try (Rocks rocks = new Rocks(folder, JobTables.FAMILIES);
        Batch batch = rocks.newBatch()) {
      batch.value(0);
      batch.put(JobTables.of(rocks).dead(), JobTables.idKey(deadLetter));
      batch.write();
      rocks.flush();
    }
  }
}
