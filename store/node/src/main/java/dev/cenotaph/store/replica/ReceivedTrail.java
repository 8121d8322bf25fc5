package dev.cenotaph.store.replica;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Trail;
import dev.cenotaph.store.log.ValueFiles;
import java.io.IOException;

/**
 * What a replica holds on the way in: large values, and a backup that it is fetching. Both go by
 * themselves, and at a restart, so a purge only waits for them.
 */
record ReceivedTrail(ValueFiles files, DataFolder data) implements Trail {
  @Override
  public void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException {
    long newest = files.newest();
    while (files.holdsAnyThrough(newest) || data.isBeingReplaced()) {
      throttle.pause();
    }
    files.syncFolder();
  }

  @Override
  public Positions purgedOf(Positions inData) {
    return data.isBeingReplaced() ? Positions.NONE : inData;
  }
}
