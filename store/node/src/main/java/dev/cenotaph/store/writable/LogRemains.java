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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a repair has added to its source from the copy's own log, which may have the
 * newest ones though it continues none of the copy's files.
 *
 * @param lineage of the source together with those writes
 */
record LogRemains(List<RepairReport.Stretch> added, Lineage lineage) {
  long end() {
    return added.get(added.size() - 1).through();
  }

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
      List<RepairReport.Stretch> sound = after < base.offset() ? List.of() : soundAfter(log, after);
      if (sound.isEmpty()) {
        return null;
      }
      getReady.run();
      try (JournaledEngine engine = context.openEngine(context.data().incoming())) {
        Lineage lineage = ofBase.through(base.offset());
        for (RepairReport.Stretch stretch : sound) {
          Salvage.rollForward(engine, log, stretch.after(), fences);
          if (continues && stretch.after() == base.offset()) {
            lineage = log.lineage().through(stretch.through());
          } else {
            // Under the log's own epochs, it would seem to contain a copy that has the gap's
            // writes.
            LogMarker marker = WriteLog.newHistory(stretch.through(), new SecureRandom());
            engine.checkpoint(marker);
            lineage = lineage.then(stretch.after(), marker);
          }
        }
        return new LogRemains(sound, lineage);
      }
    } catch (LogDamagedException e) {
      return null;
    }
  }

  /** Damage costs the rest of its segment. */
  private static List<RepairReport.Stretch> soundAfter(WriteLog log, long start)
      throws IOException {
    List<RepairReport.Stretch> sound = new ArrayList<>();
    for (long after = start; after < log.durableOffset(); ) {
      long end = Recovery.readableEnd(log, after);
      if (end > after) {
        sound.add(new RepairReport.Stretch(after, end));
      }
      after = log.nextSegmentStart(Math.max(after, end));
    }
    return sound;
  }
}
