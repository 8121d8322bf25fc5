package dev.cenotaph.engines.blob;

import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import java.io.IOException;
import java.nio.file.Path;

class BlobEngineTest extends RowEngineContract {
  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new BlobEngine(folder);
  }

  @Override
  protected boolean appends() {
    return false;
  }
}
