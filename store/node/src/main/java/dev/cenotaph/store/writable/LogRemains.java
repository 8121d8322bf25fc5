package dev.cenotaph.store.writable;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.SoundFrames;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a repair has added to its source from logs, which may have the newest ones though
 * they continue none of their copies' files.
 *
 * @param lineage of the source together with those writes
 * @param end the marker of the same
 */
record LogRemains(List<RepairReport.Stretch> added, Lineage lineage, LogMarker end) {
  /**
   * Applies what a log has beyond the end to what is ready to be swapped in.
   *
   * @param getReady puts the source there, if it is not there yet
   */
  LogRemains plus(LogFolder folder, Io.Action getReady, CopyContext context, Fencing fences)
      throws IOException {
    try (WriteLog log = new WriteLog(folder)) {
      // Damage in the last segment hides the log's end, and the source may reach past it.
      boolean continues =
          log.fit(end) != WriteLog.Fit.DIVERGED || log.lineage().includes(lastWritten());
      if (!continues && log.startOffset() < end.offset()) {
        return this;
      }
      try (SoundFrames frames = log.soundAfter(end.offset())) {
        if (!frames.nextStretch()) {
          return this;
        }
        getReady.run();
        try (JournaledEngine engine = context.openEngine(context.data().incoming())) {
          Lineage longer = lineage.through(end.offset());
          List<RepairReport.Stretch> all = new ArrayList<>(added);
          while (frames.nextStretch()) {
            long after = frames.offset();
            Salvage.rollForward(engine, log, frames::read, fences);
            all.add(new RepairReport.Stretch(after, frames.offset()));
            if (continues && after == end.offset()) {
              longer = log.lineage().through(frames.offset());
            } else {
              // Under the log's own epochs, it would seem to have the gap's writes.
              LogMarker marker = WriteLog.newHistory(frames.offset(), new SecureRandom());
              engine.checkpoint(marker);
              longer = longer.then(after, marker);
            }
          }
          return new LogRemains(all, longer, engine.marker());
        }
      }
    } catch (LogDamagedException e) {
      return this;
    }
  }

  /**
   * The end under the epoch that wrote it. A start may have begun another that no other log knows.
   */
  private LogMarker lastWritten() {
    return lineage.includes(end)
        ? new LogMarker(lineage.writerOf(end.offset()), end.offset())
        : end;
  }

  /**
   * Whether a repair that has kept this lineage and these remains has every write of a closed log.
   */
  static boolean isSpent(Path folder, Lineage kept, @Nullable LogRemains remains)
      throws IOException {
    try (WriteLog log = new WriteLog(Layout.logIn(folder))) {
      long last = log.durableOffset();
      return log.tailDamage() == null
          && (last == log.startOffset()
              || kept.includes(new LogMarker(log.lineage().writerOf(last), last))
              || (remains != null
                  && remains.added.contains(new RepairReport.Stretch(log.startOffset(), last))));
    } catch (LogDamagedException e) {
      return false;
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
