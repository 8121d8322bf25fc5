package dev.cenotaph.system;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.appendlog.StrayRecord;
import dev.cenotaph.engines.blob.StrayBlob;
import dev.cenotaph.engines.kv.StrayEntry;
import dev.cenotaph.engines.queue.StrayJob;
import dev.cenotaph.engines.search.StrayDocument;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes rows into a stopped node, behind its gate's back. By default they are of generation 1. */
record Planter(TestCluster cluster, String node) {
  /** Far beyond the log's end, because engines that append take only rising offsets. */
  private static final long OFFSET = 1_000_000;

  void indexed(String subject, String text) throws IOException {
    indexed(subject, 1, text);
  }

  void indexed(String subject, long generation, String text) throws IOException {
    try (JournaledEngine engine = JournaledEngine.open(data(), Engines.of(kind()))) {
      engine.rows().apply(List.of(Rows.put(OFFSET, subject, generation, "planted", text)));
      engine.rows().flush();
    }
  }

  void unindexed(String subject, String text) throws Exception {
    Path rows = data().resolve("rows");
    Change.Put row = Rows.put(OFFSET + 1, subject, 1, "stray", text);
    switch (kind()) {
      case KEY_VALUE -> StrayEntry.plant(rows, row);
      case APPEND_LOG -> StrayRecord.plant(rows, row);
      case BLOB -> StrayBlob.plant(rows, row);
      case SEARCH -> StrayDocument.plant(rows, row);
      case QUEUE -> StrayJob.plant(rows, row);
      default -> throw new IllegalArgumentException(node + " has no built-in engine");
    }
  }

  private Path data() {
    return new DataFolder(cluster.node(node).folder().data()).current();
  }

  private StoreKind kind() {
    return cluster.layout.cluster().map().store(cluster.layout.spec(node).store()).kind();
  }
}
