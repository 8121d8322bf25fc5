package dev.cenotaph.engines.repeats;

/** Whether a shard has stored a write before. */
public enum Verdict {
  NEW,
  STORED,
  /**
   * It is not stored, and a later write of its sender is. Storing it now could undo that one, so
   * the shard must not.
   */
  OVERTAKEN,
  /** The shard no longer knows, so it must neither store the write nor confirm it. */
  FORGOTTEN
}
