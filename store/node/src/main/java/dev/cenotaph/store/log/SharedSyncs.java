package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;

/** What one log asks of its {@link NodeJournal}. The defaults are for a log that has none. */
public interface SharedSyncs {
  SharedSyncs NONE = new SharedSyncs() {};

  /** The log is about to be written. */
  default void join() {}

  /**
   * Gives the handle through which the log is to write its last segment. Until that is closed, no
   * frame may be cut from the file, and no other file may take its name.
   */
  default Disk.File cover(Disk.File segment, long logId, long sequence) {
    return segment;
  }

  /** Returns once no byte that the log has had synced so far is left in the journal. */
  default void forget() {}

  /** The log has closed its files, which may now be replaced or deleted. */
  default void leave() {}
}
