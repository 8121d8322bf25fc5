package dev.cenotaph.store.split;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** The node around a copy that takes part in a split. The calls may block. */
public interface SplitHost {
  int CLEANING_AT_ONCE = 2;

  /** Answers at the commit. Throws {@link io.grpc.StatusRuntimeException} if it cannot. */
  PlaceRuling report(PlaceReport report);

  /**
   * Has a child's folders filled and opens it, if the node is to hold it and has no such copy. Says
   * whether it did.
   */
  boolean makeIfMissing(int shard, Io.Action fill) throws IOException;

  /** Keeps the node's copies from all rewriting their files at once. */
  Semaphore cleaning();
}
