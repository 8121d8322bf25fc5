package dev.cenotaph.store.primary;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.log.WriteLog.Fit;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a primary's data folder, log and backups into agreement while none of them is open. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Whether the data can roll forward. */
  sealed interface Result {}

  /** The log continues the data folder. */
  record Ready(WriteLog log) implements Result {}

  /** It does not, so acknowledged writes may be gone. */
  record Lost(String why) implements Result {}

  private Recovery() {}

  static Result recover(Parts parts) throws IOException {
    DataFolder data = parts.data();
    LogFolder folder = parts.layout().writeLog();
    Backup backup = parts.backups().newest().orElse(null);
    boolean empty = data.marker().equals(LogMarker.NONE);
    if (!folder.exists()) {
      if (!empty || backup != null) {
        return new Lost(folder + " is missing");
      }
      var random = new SecureRandom();
      WriteLog.create(folder, WriteLog.newHistory(0, random), Lineage.NONE, random);
    }
    WriteLog log;
    try {
      log = new WriteLog(folder);
    } catch (LogDamagedException e) {
      return new Lost(String.valueOf(e.getMessage()));
    }
    if (backup != null
        && log.fit(backup.marker()) == Fit.FOLLOWS
        && (empty || log.fit(data.marker()) == Fit.TOO_OLD)) {
      LOG.info("Reseeding the data folder from {}", backup.folder());
      data.restore(backup);
    }
    String mismatch = mismatch(log, data.marker(), backup);
    return mismatch == null ? new Ready(log) : new Lost(mismatch);
  }

  private static @Nullable String mismatch(WriteLog log, LogMarker data, @Nullable Backup backup) {
    String holds = " holds records that the log does not, which ends at " + log.durableOffset();
    if (backup != null && log.fit(backup.marker()) == Fit.DIVERGED) {
      return "the backup " + backup.folder() + holds;
    }
    return switch (log.fit(data)) {
      case FOLLOWS -> null;
      case DIVERGED -> "the data folder, at offset " + data.offset() + "," + holds;
      case TOO_OLD ->
          "the data ends at offset %d, the log starts after %d, and no backup covers the gap"
              .formatted(data.offset(), log.startOffset());
    };
  }

  /**
   * How far an emptied data folder would roll forward, if that may be further than this data did:
   * it is from another history, or met damage that lies before the newest backup. Otherwise 0.
   */
  static long reachOfLogAndBackup(Parts parts, LogMarker data) throws IOException {
    LogMarker base = parts.backups().newest().map(Backup::marker).orElse(LogMarker.NONE);
    long reach = 0;
    try (WriteLog log = new WriteLog(parts.layout().writeLog())) {
      if (log.fit(base) == Fit.FOLLOWS
          && (base.offset() > data.offset() || log.fit(data) == Fit.DIVERGED)) {
        try (LogReader reader = log.readAfter(base.offset())) {
          for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
            for (Frame frame : frames) {
              RecordCodec.decode(frame, log.valueFiles(), new ArrayList<>());
            }
            reach = frames.get(frames.size() - 1).last();
          }
        }
      }
    } catch (LogDamagedException e) {
      LOG.info("The log cannot be read beyond offset {}: {}", reach, e.getMessage());
    }
    return reach;
  }
}
