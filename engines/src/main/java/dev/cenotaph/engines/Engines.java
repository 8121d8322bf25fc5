package dev.cenotaph.engines;

import dev.cenotaph.protocol.config.StoreKind;

/** The engine behind each kind of store. */
public final class Engines {
  private Engines() {}

  @SuppressWarnings("DoNotCallSuggester")
  public static RowEngine.Opener of(StoreKind kind) {
    throw new UnsupportedOperationException("No engine is built yet for " + kind);
  }
}
