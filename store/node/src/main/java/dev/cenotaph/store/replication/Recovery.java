package dev.cenotaph.store.replication;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.log.WriteLog.Fit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a primary's data folder, log and backups into agreement while none of them is open. */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Whether the data can roll forward. */
  public sealed interface Result {}

  /** The log continues the data folder. */
  public record Ready(WriteLog log) implements Result {}

  /** The log does not continue the data folder, so acknowledged writes may be gone. */
  public record Lost(String why) implements Result {}

  private Recovery() {}

  /** Creates the log if the node is new, and restores a backup if the data folder needs that. */
  public static Result recover(LogFolder folder, StoredData data, RandomGenerator random)
      throws IOException {
    Snapshot backup = data.newestBackup().orElse(null);
    boolean empty = data.marker().equals(LogMarker.NONE);
    if (!folder.exists()) {
      if (!empty || backup != null) {
        return new Lost(folder + " is missing");
      }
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
      data.restoreBackup(marker -> log.fit(marker) == Fit.FOLLOWS);
    }
    String mismatch = mismatch(log, data.marker(), backup);
    return mismatch == null ? new Ready(log) : new Lost(mismatch);
  }

  private static @Nullable String mismatch(
      WriteLog log, LogMarker data, @Nullable Snapshot backup) {
    String holds = " holds records that the log does not, which ends at " + log.durableOffset();
    if (backup != null && log.fit(backup.marker()) == Fit.DIVERGED) {
      return "the backup " + backup.name() + holds;
    }
    return switch (log.fit(data)) {
      case FOLLOWS -> null;
      case DIVERGED -> "the data folder, at offset " + data.offset() + "," + holds;
      case TOO_OLD ->
          String.format(
              Locale.ROOT,
              "the data ends at offset %d, the log starts after %d, and no backup covers the gap",
              data.offset(),
              log.startOffset());
    };
  }

  /**
   * How far an emptied data folder would roll forward, if that may be further than this data did:
   * it is from another history, or met damage that lies before the newest backup. Otherwise 0.
   *
   * @param base the newest backup's marker, or {@link LogMarker#NONE}
   */
  public static long reachOfLogAndBackup(LogFolder folder, LogMarker base, LogMarker data)
      throws IOException {
    try (WriteLog log = new WriteLog(folder)) {
      boolean further =
          log.fit(base) == Fit.FOLLOWS
              && (base.offset() > data.offset() || log.fit(data) == Fit.DIVERGED);
      return further ? readableEnd(log, base.offset()) : 0;
    } catch (LogDamagedException e) {
      LOG.info("The log cannot be read: {}", e.getMessage());
      return 0;
    }
  }

  /** The last offset up to which the records after this one are sound, or 0 if none is. */
  public static long readableEnd(WriteLog log, long after) throws IOException {
    return readableEnd(log, after, change -> {});
  }

  /** The same, showing each sound record. */
  public static long readableEnd(WriteLog log, long after, Consumer<Change> each)
      throws IOException {
    long reach = 0;
    try (LogReader reader = log.readAfter(after)) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        for (Frame frame : frames) {
          List<Change> changes = new ArrayList<>();
          RecordCodec.decode(frame, log.valueFiles(), changes);
          changes.forEach(each);
        }
        reach = frames.get(frames.size() - 1).last();
      }
    } catch (LogDamagedException e) {
      LOG.info("The log cannot be read beyond offset {}: {}", reach, e.getMessage());
    }
    return reach;
  }
}
