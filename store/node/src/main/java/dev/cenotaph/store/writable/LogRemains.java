package dev.cenotaph.store.writable;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.SoundFrames;
import dev.cenotaph.store.log.WriteLog;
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
      // Damage in the last segment hides the log's end, and the source may reach past it.
      boolean continues = log.fit(base) != WriteLog.Fit.DIVERGED || log.lineage().includes(base);
      if (!continues && log.startOffset() < base.offset()) {
        return null;
      }
      try (SoundFrames frames = log.soundAfter(base.offset())) {
        if (!frames.nextStretch()) {
          return null;
        }
        getReady.run();
        try (JournaledEngine engine = context.openEngine(context.data().incoming())) {
          Lineage lineage = ofBase.through(base.offset());
          List<RepairReport.Stretch> added = new ArrayList<>();
          while (frames.nextStretch()) {
            long after = frames.offset();
            Salvage.rollForward(engine, log, frames::read, fences);
            added.add(new RepairReport.Stretch(after, frames.offset()));
            if (continues && after == base.offset()) {
              lineage = log.lineage().through(frames.offset());
            } else {
              // Under the log's own epochs, it would seem to have the gap's writes.
              LogMarker marker = WriteLog.newHistory(frames.offset(), new SecureRandom());
              engine.checkpoint(marker);
              lineage = lineage.then(after, marker);
            }
          }
          return new LogRemains(added, lineage);
        }
      }
    } catch (LogDamagedException e) {
      return null;
    }
  }

  /** Where the copy's last sound frame ends, whatever is missing before it. It reads files. */
  static Holding reach(CopyContext context) throws IOException {
    String node = context.identity().node();
    try (WriteLog log = new WriteLog(context.layout().writeLog());
        SoundFrames hidden = log.soundAfter(log.durableOffset())) {
      long end = hidden.end();
      if (end > log.startOffset()) {
        Lineage lineage = log.lineage();
        return new Holding(node, null, new LogMarker(lineage.writerOf(end), end), lineage);
      }
    } catch (LogDamagedException e) {
      // No repair could read it either.
    }
    return new Holding(node, null, LogMarker.NONE, Lineage.NONE);
  }
}
