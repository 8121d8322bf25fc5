package dev.cenotaph.store.writable;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.Recovery;
import java.io.IOException;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a repair has added to its source from the copy's own log, which may have the
 * newest ones though it continues none of the copy's files.
 *
 * @param lineage of the source together with those writes
 */
record LogRemains(RepairReport.Stretch added, Lineage lineage) {
  /**
   * Applies the log to what is ready to be swapped in, or gives null if it has nothing to add.
   *
   * @param base the marker of the source
   * @param ofBase its lineage
   * @param getReady puts the source there, if it is not there yet
   */
  static @Nullable LogRemains addTo(
      LogMarker base, Lineage ofBase, Io.Action getReady, CopyContext context, Fencing fences)
      throws IOException {
    try (WriteLog log = new WriteLog(context.layout().writeLog())) {
      boolean continues = log.fit(base) == WriteLog.Fit.FOLLOWS;
      long after = continues ? base.offset() : log.startOffset();
      if (after < base.offset() || Recovery.readableEnd(log, after) == 0) {
        return null;
      }
      getReady.run();
      try (JournaledEngine engine = context.openEngine(context.data().incoming())) {
        Salvage.rollForward(engine, log, after, fences);
        long end = engine.marker().offset();
        var added = new RepairReport.Stretch(after, end);
        if (continues) {
          return new LogRemains(added, log.lineage());
        }
        // Under the log's own epochs, it would seem to contain a copy that has the gap's writes.
        LogMarker marker = WriteLog.newHistory(end, new SecureRandom());
        engine.checkpoint(marker);
        return new LogRemains(added, ofBase.through(base.offset()).then(after, marker));
      }
    } catch (LogDamagedException e) {
      return null;
    }
  }
}
