package dev.cenotaph.engines;

import dev.cenotaph.engines.appendlog.AppendLogEngine;
import dev.cenotaph.engines.blob.BlobEngine;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.engines.queue.QueueEngine;
import dev.cenotaph.engines.search.SearchEngine;
import dev.cenotaph.protocol.config.StoreKind;

/** The engine behind each kind of store. */
public final class Engines {
  private Engines() {}

  public static RowEngine.Opener of(StoreKind kind) {
    return switch (kind) {
      case KEY_VALUE -> KeyValueEngine::new;
      case QUEUE -> QueueEngine::new;
      case APPEND_LOG -> AppendLogEngine::new;
      case BLOB -> BlobEngine::new;
      case SEARCH -> SearchEngine::new;
      case EXTERNAL ->
          throw new IllegalArgumentException("An external store runs its own agent instead");
    };
  }
}
