package dev.cenotaph.store.data;

import com.google.common.io.Files;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.split.Portion;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Purges one incarnation's engine, and the files that feed it. */
final class IncarnationPurger implements Purger {
  /** Reads wait for the engine loop while it removes half of these. */
  private static final int STRETCH_ROWS = 2048;

  private final StoreIncarnation incarnation;
  private final JournaledEngine engine;
  private final InboundFiles inbound;
  private final CopyContext context;
  private final PurgeMark mark;
  private final Path folder;
  private volatile boolean stopped;

  IncarnationPurger(
      StoreIncarnation incarnation,
      JournaledEngine engine,
      InboundFiles inbound,
      CopyContext context) {
    this.incarnation = incarnation;
    this.engine = engine;
    this.inbound = inbound;
    this.context = context;
    folder = context.data().current();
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
    context.refuseLinks();
    inbound.awaitApplied(throttle);
    // After this, no crash needs a swept row's record again, or brings its bytes back.
    incarnation.checkpoint();
    inbound.purge(incarnation.checkpointOffset(), swept, tombstones, throttle);
    try {
      engine.purge(swept, tombstones, throttle);
    } catch (IOException | UncheckedIOException e) {
      context.damage().suspect();
      throw e;
    }
  }

  /**
   * Removes the rows of every subject that a split has given to another shard, and then purges
   * their bytes. A purge of erased rows may run between its steps.
   */
  void dropOthers(Portion portion, Executor engineLoop, Throttle pace) throws IOException {
    try {
      removeOthers(portion, engineLoop, pace);
    } catch (IOException | CompletionException e) {
      context.damage().suspect();
      throw e;
    }
    synchronized (this) {
      purge(purged(), portion.others(), pace);
      engine.holdOnly(portion.modulus());
    }
  }

  private void removeOthers(Portion portion, Executor engineLoop, Throttle pace)
      throws IOException {
    RowScan scan;
    synchronized (this) {
      checkRunning();
      scan = engine.rows().shed(subject -> !portion.owns(subject), pace.after(this::checkRunning));
    }
    String cursor = "";
    do {
      pace.rest();
      synchronized (this) {
        checkRunning();
        RowScan.Stretch stretch = scan.scan(cursor, STRETCH_ROWS);
        List<RowScan.Row> others =
            stretch.rows().stream().filter(row -> !portion.owns(row.subject())).toList();
        CompletableFuture.runAsync(() -> Io.call(() -> scan.remove(others)), engineLoop).join();
        cursor = stretch.next();
      }
    } while (!cursor.isEmpty());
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
