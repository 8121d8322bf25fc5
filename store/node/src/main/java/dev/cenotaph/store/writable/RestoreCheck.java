package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.Recovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks for proof that a stopped copy's data folder holds nothing that a restore would lose. */
public record RestoreCheck(NodeConfig config, int shard, Backup backup) {
  /** Why the copy's own log does not lead from the backup to all that its data holds, or null. */
  public @Nullable String gapInLog() throws IOException {
    LogMarker held = held();
    if (LogMarker.NONE.equals(held)) {
      return null;
    }
    try (WriteLog log = new WriteLog(Layout.of(config, shard).writeLog())) {
      log.checkTail();
      if (held != null && log.fit(held) == WriteLog.Fit.DIVERGED) {
        return "the data holds records that the log does not";
      }
      if (log.fit(backup.marker()) != WriteLog.Fit.FOLLOWS) {
        return "the log does not continue the backup";
      }
      // After a crash the engine's files may hold more than their marker says.
      long base = backup.marker().offset();
      long reach = Math.max(base, Recovery.readableEnd(log, base));
      return reach < log.durableOffset() ? "the log is damaged after offset " + reach : null;
    } catch (LogDamagedException e) {
      return e.getMessage();
    }
  }

  /**
   * Whether the backup or a copy of the primary has all of a replica's rows. It asks those.
   *
   * @throws IllegalStateException if the primary has gone on without some of them. The restored
   *     replica would follow it, and so give them up.
   */
  public boolean isHeldElsewhere(String primaryStore) {
    LogMarker held = held();
    var own = new Holding(config.name(), backup, backup.marker(), data().lineage());
    if (held != null && (held.offset() == 0 || own.contains(held))) {
      return true;
    }

    List<Holding> copies =
        config.cluster().copiesOf(primaryStore, shard).stream()
            .flatMap(node -> OtherCopies.ask(config, shard, node).stream())
            .toList();
    LogMarker rows = held == null ? backup.marker() : held;
    if (copies.stream().anyMatch(copy -> copy.contains(rows))) {
      return true;
    }
    checkState(
        held == null || copies.stream().noneMatch(copy -> copy.hasGoneOnWithout(rows)),
        "Nothing was restored, because %s holds rows that its primary has gone on without. Start it as it is, and copy them out or run \"cenotaph accept-loss\" on it",
        config.name());
    return false;
  }

  /** Null if the data's checkpoint cannot be read, and no engine can then open it. */
  private @Nullable LogMarker held() {
    try {
      return ReceivedLog.endOf(data());
    } catch (IOException | UncheckedIOException e) {
      return null;
    }
  }

  private DataFolder data() {
    return new DataFolder(Layout.of(config, shard).data());
  }
}
