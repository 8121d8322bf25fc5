package dev.cenotaph.store.data;

import com.google.common.io.Files;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;

/** Purges one incarnation's engine, and the files that feed it. */
final class IncarnationPurger implements Purger {
  private final StoreIncarnation incarnation;
  private final JournaledEngine engine;
  private final InboundFiles inbound;
  private final PurgeMark mark;
  private final Path folder;
  private volatile boolean stopped;

  IncarnationPurger(
      StoreIncarnation incarnation, JournaledEngine engine, InboundFiles inbound, DataFolder data) {
    this.incarnation = incarnation;
    this.engine = engine;
    this.inbound = inbound;
    folder = data.current();
    mark = new PurgeMark(folder);
  }

  @Override
  public synchronized void purge(Positions swept, Tombstones tombstones, Throttle pace)
      throws IOException {
    Throttle throttle = pace.after(this::checkRunning);
    checkRunning();
    if (!incarnation.opened()) {
      throw new IOException("The node's data has not caught up, so it cannot purge");
    }
    inbound.awaitApplied(throttle);
    // After this, no crash needs a swept row's record again, or brings its bytes back.
    incarnation.checkpoint();
    inbound.purge(incarnation.checkpointOffset(), swept, tombstones, throttle);
    engine.purge(swept, tombstones, throttle);
  }

  @Override
  public Positions purged() throws IOException {
    return inbound.purgedOf(mark.read());
  }

  /** The engine deletes files meanwhile, and those count as nothing. */
  @Override
  public long bytes() {
    long bytes = 0;
    for (File file : Files.fileTraverser().breadthFirst(folder.toFile())) {
      bytes += file.length();
    }
    return bytes;
  }

  /** Waits for a purge in progress to stop at its next step. None starts afterwards. */
  void stop() {
    stopped = true;
    synchronized (this) {
      // Holding the lock is the wait.
    }
  }

  private void checkRunning() {
    if (stopped) {
      throw new CancellationException("The node is closing its data");
    }
  }
}
