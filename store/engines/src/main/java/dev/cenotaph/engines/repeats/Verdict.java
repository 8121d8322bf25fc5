package dev.cenotaph.engines.repeats;

/** Whether a shard has stored a write before. */
public enum Verdict {
  NEW,
  STORED,
  /** A write to another row, or of another value, has its idempotency key. */
  KEY_REUSED,
  /**
   * It is not stored, and a later write of its sender is. Storing it now could undo that one, so
   * the shard must not.
   */
  OVERTAKEN,
  /** The shard no longer knows, so it must neither store the write nor confirm it. */
  FORGOTTEN
}
