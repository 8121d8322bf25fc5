package dev.cenotaph.store.writable;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Replaces a follower's damaged rows with a sound backup of its primary's. The copy keeps its log,
 * and follows meanwhile. So it gives up no write and no say in a takeover, and any number of copies
 * may do this at once. On the upkeep thread.
 */
final class Mending {
  private static final long UNKNOWN = -1;

  private final CopyContext context;
  private final Reseed reseed;

  /** The rows may share their bad block with the log, up to here. */
  private long suspectThrough = UNKNOWN;

  Mending(CopyContext context, Reseed reseed) {
    this.context = context;
    this.reseed = reseed;
  }

  /** To be called for as long as the copy follows this primary. */
  void step(WriteLog log, String primary) throws IOException {
    if (context.damage().found() == null) {
      suspectThrough = UNKNOWN;
      return;
    }
    if (suspectThrough == UNKNOWN) {
      suspectThrough = log.durableOffset();
    }
    // A start gives up a log whose last segment is damaged.
    long end = log.closeOff(suspectThrough);
    if (end >= log.durableOffset()) {
      new OtherCopies(context).askForRecord(primary);
    } else {
      reseed.requestRows(primary, log, end + 1);
    }
  }

  /**
   * Swaps the fetched rows into a closed copy, whose log continues them. The old backups and the
   * old part of the log may have the same bad block, so a new backup replaces them.
   */
  void carryOut(Lineage own) throws IOException {
    long end = context.data().incomingMarker().offset();
    var start = new LogMarker(own.writerOf(end), end);
    context.data().relabelIncoming(start, context.identity().store().kind());
    context.data().keep(own);
    context.data().swapIn();
    List<Backup> sharingTheDamage = context.backups().restorable();
    if (SeedSwap.backUp(context, start)) {
      context.backups().drop(sharingTheDamage);
      try (var log = new WriteLog(context.writeLog())) {
        log.damagedAfter(end - 1);
        log.dropThrough(end, 0);
      } catch (LogDamagedException e) {
        LoggerFactory.getLogger(Mending.class).error("The log is lost too", e);
      }
    }
  }
}
