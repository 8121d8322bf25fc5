package dev.cenotaph.store.log;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Records on their way into the log. Its methods must not block. */
public interface Append {
  /** The fence position of records that hold no row, and so did not need the gate. */
  long UNJUDGED = -1;

  /** How many records there are; at least one. */
  int size();

  /** The fence position at which they were admitted, or {@link #UNJUDGED}. */
  long fencePosition();

  /** Adds one of the records to a frame. On the loop of the log's rounds. */
  void encode(int index, FrameBuilder frame) throws IOException;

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
