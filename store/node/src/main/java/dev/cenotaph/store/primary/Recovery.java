package dev.cenotaph.store.primary;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.log.WriteLog.Fit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a primary's data folder, log and backups into agreement while none of them is open. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /**
   * How far past the data's marker a new log starts. The engine and the replicas may hold lost
   * records beyond the marker, and no offset or job id of theirs may be used again.
   */
  private static final long OFFSETS_SKIPPED = 1L << 40;

  static final String LOST_PREFIX = "lost-";

  /** Whether the data can roll forward. */
  sealed interface Result {}

  /** The log continues the data folder. */
  record Ready(WriteLog log) implements Result {}

  /** It does not, so acknowledged writes may be gone. */
  record Lost(String why) implements Result {}

  private Recovery() {}

  static Result recover(Parts parts) throws IOException {
    DataFolder data = parts.data();
    Path folder = parts.layout().writes();
    Backup backup = parts.backups().newest().orElse(null);
    boolean empty = data.marker().equals(LogMarker.NONE);
    if (!Files.exists(folder)) {
      if (!empty || backup != null) {
        return new Lost(folder + " is missing");
      }
      WriteLog.create(folder, WriteLog.newHistory(0));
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
   * Starts a new history from the data folder or the newest backup, whichever goes further. The new
   * log comes last, so a crash on the way leaves the node waiting for the same decision.
   */
  static void restartHistory(Parts parts) throws IOException {
    Path folder = parts.layout().writes();
    if (Files.exists(folder)) {
      Path aside = folder.resolveSibling(LOST_PREFIX + System.currentTimeMillis());
      DurableFiles.rename(folder, aside);
      LOG.warn("What was left of the log is now in {}. The next purge deletes it.", aside);
    }
    DataFolder data = parts.data();
    Backup backup = parts.backups().newest().orElse(null);
    if (backup != null && backup.marker().offset() > data.marker().offset()) {
      data.restore(backup);
    }
    LOG.warn("An operator accepted the loss of the writes after offset {}", data.marker().offset());
    LogMarker start = WriteLog.newHistory(data.marker().offset() + OFFSETS_SKIPPED);
    try (JournaledEngine engine = parts.openEngine()) {
      engine.checkpoint(start);
      parts.backups().take(engine, start);
    }
    WriteLog.create(folder, start);
  }
}
