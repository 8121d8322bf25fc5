package dev.cenotaph.engines.repeats;

/** Whether a shard has stored a write before. */
public enum Verdict {
  NEW,
  STORED,
  /** The shard no longer knows, so it must neither store the write nor confirm it. */
  FORGOTTEN
}
