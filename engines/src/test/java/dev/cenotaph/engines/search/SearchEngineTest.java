package dev.cenotaph.engines.search;

import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import java.io.IOException;
import java.nio.file.Path;

class SearchEngineTest extends RowEngineContract {
  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new SearchEngine(folder);
  }

  @Override
  protected boolean appends() {
    return false;
  }
}
