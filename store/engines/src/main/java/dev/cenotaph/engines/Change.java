package dev.cenotaph.engines;

import dev.cenotaph.participant.Claim;

/** One record of a store's write log. Offsets start at 1 and only rise; an engine may see gaps. */
public sealed interface Change {
  long offset();

  /** Writes a row. An append log and a queue add one; other engines replace the key's. */
  record Put(long offset, String subject, long generation, String key, Value value)
      implements Change, Claim {}

  /** Removes the subject's rows that have this key and were written at lower offsets. */
  record Delete(long offset, String subject, long generation, String key)
      implements Change, Claim {}

  /** Removes a finished job, given by its offset, from a queue, if it is still there. */
  record Ack(long offset, long jobId) implements Change {}
}
