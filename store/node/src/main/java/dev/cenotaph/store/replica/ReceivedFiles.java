package dev.cenotaph.store.replica;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.InboundFiles;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.ValueFiles;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * The frames, large values and backup that a replica is receiving. Each is deleted once a
 * checkpoint has taken it in, or at a restart, so a purge only has to wait for that.
 */
record ReceivedFiles(
    ReceivedLog log, ValueFiles files, DataFolder data, Supplier<StoreIncarnation> store)
    implements InboundFiles {
  @Override
  public void awaitApplied(Throttle throttle) {
    while (!log.isRedone()) {
      throttle.pause();
    }
    long framesEnd = log.cut();
    long valuesEnd = files.newest();
    // A value whose stream has broken is deleted, and never applied.
    while (store.get().applier().offset() < Math.max(framesEnd, files.newestThrough(valuesEnd))) {
      throttle.pause();
    }
  }

  @Override
  public void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException {
    Io.checked(() -> log.trim(through, through));
    while (data.isBeingReplaced()) {
      throttle.pause();
    }
    files.syncFolder();
  }

  @Override
  public Positions purgedOf(Positions inData) {
    return data.isBeingReplaced() ? Positions.NONE : inData;
  }
}
