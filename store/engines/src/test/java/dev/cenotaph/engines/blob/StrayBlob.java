package dev.cenotaph.engines.blob;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.kv.StrayEntry;
import java.nio.file.Path;

/** Puts a blob's row under the wrong hash, where no look-up would go. */
public final class StrayBlob {
  private StrayBlob() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    try (Packs.Writer writer = new Packs(folder).new Writer()) {
      Extent extent = writer.add(row.value());
      StrayEntry.plant(
          folder.resolve(BlobEngine.INDEX),
          new Change.Put(
              row.offset(), row.subject(), row.generation(), row.key(), extent.toValue()));
    }
  }
}
