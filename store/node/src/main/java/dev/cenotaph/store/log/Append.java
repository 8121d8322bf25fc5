package dev.cenotaph.store.log;

import dev.cenotaph.engines.Change;
import java.util.concurrent.CompletableFuture;

/** Records on their way into the log. Its methods must not block. */
public interface Append {
  /** How many records there are; at least one. */
  int size();

  /** The fence position at which they were admitted, or 0 if they did not need the gate. */
  long fencePosition();

  /** One of the records, at the offset that the log has given it. On the log's loop. */
  Change record(int index, long offset);

  /**
   * Reports that the records are committed. Any thread may call it, in the log's order.
   *
   * @param applied completes once the engine holds them
   */
  void synced(CompletableFuture<Void> applied);

  /**
   * Reports instead that the copy no longer leads, so the records will not reach the engine this
   * way. Any thread may call it.
   *
   * @param logged whether some of them are in a log, from which a later primary may yet apply them
   */
  void abandoned(boolean logged);
}
