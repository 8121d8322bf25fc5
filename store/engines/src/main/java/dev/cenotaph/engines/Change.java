package dev.cenotaph.engines;

import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.participant.Claim;
import org.jspecify.annotations.Nullable;

/** One record of a store's write log. Offsets start at 1 and only rise; an engine may see gaps. */
public sealed interface Change {
  long offset();

  /** How to know the write if it is sent again, or null if there is no way. */
  default @Nullable Stamp stamp() {
    return null;
  }

  /** Writes a row. An append log and a queue add one; other engines replace the key's. */
  record Put(
      long offset, String subject, long generation, String key, Value value, @Nullable Stamp stamp)
      implements Change, Claim {
    public Put(long offset, String subject, long generation, String key, Value value) {
      this(offset, subject, generation, key, value, null);
    }
  }

  /** Removes the subject's rows that have this key and were written at lower offsets. */
  record Delete(long offset, String subject, long generation, String key, @Nullable Stamp stamp)
      implements Change, Claim {
    public Delete(long offset, String subject, long generation, String key) {
      this(offset, subject, generation, key, null);
    }
  }

  /** Removes a finished job, given by its offset, from a queue, if it is still there. */
  record Ack(long offset, long jobId) implements Change {}

  /** Makes a job, given by its offset, a dead letter, if it is still there. */
  record DeadLetter(long offset, long jobId) implements Change {}

  /**
   * Changes no row, and never reaches a {@link RowEngine}. It stands for a write that was stored
   * already, or for one that has been purged or refused.
   */
  record Blank(long offset, @Nullable Stamp stamp) implements Change {}
}
