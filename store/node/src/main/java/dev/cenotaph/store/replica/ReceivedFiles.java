package dev.cenotaph.store.replica;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.InboundFiles;
import dev.cenotaph.store.log.ValueFiles;
import java.io.IOException;

/**
 * The large values and the backup that a replica is receiving. Each is deleted once it has been
 * taken in, or at a restart, so a purge only has to wait for that.
 */
record ReceivedFiles(ValueFiles files, DataFolder data) implements InboundFiles {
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
