package dev.cenotaph.store.writable;

import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.InboundFiles;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** A primary's log and its uploads. */
record CopyFiles(CopyContext context, CopyLog copyLog) implements InboundFiles {
  @Override
  public void awaitApplied(Throttle throttle) {
    BooleanSupplier applied = copyLog.tailApplied();
    while (!applied.getAsBoolean() || context.data().isBeingReplaced()) {
      throttle.pause();
    }
  }

  @Override
  public boolean holdEveryRow() {
    WriteLog log = copyLog.log();
    return log != null && log.soundStartOffset() == 0;
  }

  @Override
  public void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException {
    WriteLog log = copyLog.log();
    if (log == null) {
      throw new IOException("The node has no sound log, so it cannot purge");
    }
    context.staging().purge(tombstones, throttle);
    log.purge(through, tombstones, throttle);

    mark().write(swept);
  }

  /** Keeps a closed copy's rows that its primary does not have, in backups that are set aside. */
  static void setAsideGivenUp(CopyContext context, Lineage primary) throws IOException {
    LogMarker own = context.data().marker();
    if (!primary.includesRecordsOf(own)) {
      try (JournaledEngine engine = context.openEngine()) {
        Path aside = context.backups().takeAside(engine, own).folder();
        LoggerFactory.getLogger(CopyFiles.class)
            .warn("This copy held rows that its primary does not. They are kept in {}", aside);
      }
    }
    context.backups().setAside(backup -> !primary.includesRecordsOf(backup.marker()));
    LogMarker logged = LogRemains.reach(context).reaches();
    if (logged.offset() > own.offset() && primary.wasRepairedWithout(logged)) {
      Path aside = context.backups().lostLogs().take(context.layout().writes());
      LoggerFactory.getLogger(CopyFiles.class)
          .warn("This copy's log held writes that its primary does not. It is kept in {}", aside);
    }
  }

  static void dropLogAndBackups(CopyContext context) throws IOException {
    Folders.retire(context.layout().writes());
    context.backups().drop(context.backups().restorable());
  }

  /**
   * Empties a closed copy, and then gives its disk a new id. The disk counts as wiped only if
   * {@link #setAsideGivenUp} had no rows to keep.
   */
  static void wipe(CopyContext context, Lineage primary) throws IOException {
    setAsideGivenUp(context, primary);
    dropLogAndBackups(context);

    context.backups().finishPruning();
    context.data().prepare();
    context.data().swapIn();
    if (context.backups().backups().isEmpty()) {
      DiskId.wiped(context.layout());
    } else {
      DiskId.renewed(context.layout());
    }
  }

  @Override
  public Positions purgedOf(Positions inData) throws IOException {
    return context.data().isBeingReplaced() ? Positions.NONE : inData.intersect(mark().read());
  }

  private PurgeMark mark() {
    return new PurgeMark(context.layout().writes());
  }
}
