package dev.cenotaph.engines;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.time.Duration;

/**
 * One purge, as an engine sees it.
 *
 * @param checkpointOffset no change up to this one will be replayed
 */
public record Purge(long checkpointOffset, Tombstones tombstones, Throttle throttle) {
  private static final Duration POLL = Duration.ofMillis(10);

  /** Whether a removed row stays removed, whatever is replayed. */
  public boolean isFinal(StoredRow removed) {
    return removed.offset() <= checkpointOffset
        || tombstones.cover(removed.subject(), removed.generation());
  }

  /** Waits a little for a reader, a backup or a merge to let go of a file. */
  public void pause() {
    Uninterruptibles.sleepUninterruptibly(POLL);
    throttle.rest();
  }
}
