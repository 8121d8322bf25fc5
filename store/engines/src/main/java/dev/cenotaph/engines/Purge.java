package dev.cenotaph.engines;

import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;

/**
 * One purge, as an engine sees it.
 *
 * @param checkpointOffset no change up to this one will be replayed
 */
public record Purge(long checkpointOffset, Tombstones tombstones, Throttle throttle) {
  /** Whether a removed row stays removed, whatever is replayed. */
  public boolean isFinal(StoredRow removed) {
    return removed.offset() <= checkpointOffset
        || tombstones.cover(removed.subject(), removed.generation());
  }
}
