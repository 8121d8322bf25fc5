package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.RowEngineContract;
import java.io.IOException;
import java.nio.file.Path;

class AppendLogEngineTest extends RowEngineContract {
  @Override
  protected RowEngine open(Path folder) throws IOException {
    return new AppendLogEngine(folder, 40);
  }

  @Override
  protected boolean appends() {
    return true;
  }
}
