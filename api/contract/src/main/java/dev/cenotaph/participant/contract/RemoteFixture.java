package dev.cenotaph.participant.contract;

import dev.cenotaph.participant.Engine;

/** A store whose rows are kept by another process, which outlives each engine. */
public interface RemoteFixture extends StoreFixture {
  /** A write that has been sent, and has yet to take effect. */
  interface LateWrite {
    /** Lets it take effect if the store still allows that. It may throw if the store does not. */
    void finish() throws Exception;
  }

  /**
   * Opens a second engine on the same store, as a later incarnation does, and calls nothing on it.
   * Closing the fixture closes it.
   */
  Engine openSuccessor() throws Exception;

  /**
   * Sends a write as the present engine's process would once the gate has admitted it, and holds it
   * before its last step, such as its commit. A mirrored engine's fixture is not asked to.
   */
  default LateWrite beginWrite(Row row) throws Exception {
    throw new AssertionError("Writes reach this store through the gate, so implement beginWrite");
  }
}
