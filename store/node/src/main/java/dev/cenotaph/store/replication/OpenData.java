package dev.cenotaph.store.replication;

import java.io.IOException;

/** An open engine, behind its gate, that takes a log's records. Calls may wait for its disk. */
public interface OpenData {
  Replayer replayer();

  /** The epoch of the log that the data follows. */
  long epochId();

  /** Records, before any of its records is applied, that the data now follows this epoch. */
  void follow(long nextEpochId);

  /**
   * The same, for an epoch that begins where the followed one ends. The last checkpoint lies in its
   * history too, so the node need not flush all that it has just replayed before it serves.
   */
  void followOn(long nextEpochId);

  /** How far the data would reach after a crash. */
  long checkpointOffset();

  void checkpoint();

  /** Says that the data has caught up, so that the node may serve. */
  void open();

  boolean opened();

  /** Throws if one of the copy's disks is nearly full. */
  default void requireRoom() throws IOException {}
}
