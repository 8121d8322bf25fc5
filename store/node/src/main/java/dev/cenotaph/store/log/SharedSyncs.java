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

  /**
   * The same for one segment, before its file is replaced. The record that releases a segment is
   * not enough, since damage to it would have the old frames written into the new file.
   */
  default void forget(long sequence) {}

  /** The log has closed its files, which may now be replaced or deleted. */
  default void leave() {}
}
