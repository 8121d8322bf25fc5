package dev.cenotaph.engines;

import dev.cenotaph.engines.appendlog.AppendLogEngine;
import dev.cenotaph.engines.blob.BlobEngine;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.engines.queue.QueueEngine;
import dev.cenotaph.engines.search.SearchEngine;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The engine behind each kind of store. */
public final class Engines {
  private Engines() {}

  /** An engine that has this file from the moment that it is created. */
  private record Rooted(
      RowEngine.Opener engine, String root, boolean mayLoseStamp, List<String> partNames)
      implements RowEngine.Opener {
    Rooted(RowEngine.Opener engine, String root, String... partNames) {
      this(engine, root, false, List.of(partNames));
    }

    @Override
    public RowEngine open(Path folder) throws IOException {
      return engine.open(folder);
    }

    @Override
    public boolean wouldCreate(Path folder) {
      return !Files.exists(folder.resolve(root));
    }

    @Override
    public List<Path> parts(Path folder) {
      return partNames.stream().map(folder::resolve).toList();
    }
  }

  public static RowEngine.Opener of(StoreKind kind) {
    return switch (kind) {
      case KEY_VALUE -> new Rooted(KeyValueEngine::new, "CURRENT", "");
      case QUEUE -> new Rooted(QueueEngine::new, "CURRENT", "");
      case APPEND_LOG -> new Rooted(AppendLogEngine::new, "manifest", true, List.of(""));
      case BLOB -> new Rooted(BlobEngine::new, "index/CURRENT", "index");
      case SEARCH -> new Rooted(SearchEngine::new, "rows/CURRENT", "rows", "text");
      case EXTERNAL ->
          throw new IllegalArgumentException("An external store runs its own agent instead");
    };
  }
}
