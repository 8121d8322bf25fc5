package dev.cenotaph.store;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.http.NodeLock;
import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.Links;
import dev.cenotaph.store.data.LiveJournal;
import dev.cenotaph.store.data.NodeFences;
import dev.cenotaph.store.data.OldDeadLetters;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.data.ReplacedRows;
import dev.cenotaph.store.data.RollForward;
import dev.cenotaph.store.writable.RestoreCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Puts a backup in place of a stopped node's data. */
public final class Restore {
  private Restore() {}

  /** For a caller with no token, who is audited as {@code local:} and the account's name. */
  public static BackupInfo newest(NodeConfig config) throws IOException {
    return newest(config, localUser());
  }

  public static String localUser() {
    return "local:" + System.getProperty("user.name");
  }

  /** As {@link #eachCopy}, giving the oldest of the backups. */
  public static BackupInfo newest(NodeConfig config, String by) throws IOException {
    return Collections.min(eachCopy(config, by), Comparator.comparingLong(BackupInfo::takenAtMs));
  }

  public static List<BackupInfo> eachCopy(NodeConfig config, String by) throws IOException {
    return eachCopy(config, by, aside -> {});
  }

  /**
   * Restores the newest backup of each copy that has one, and lists those. At its next start a copy
   * replays its log from there, and sweeps again whatever has been erased since.
   *
   * @param by who the audit log will name, once the node has started
   * @param setAside hears of a backup that keeps a replica's data, which its primary may lack
   * @throws IllegalStateException if the node has no backup, or rows might be lost
   * @throws IOException if the node is running, or a file cannot be copied
   */
  public static List<BackupInfo> eachCopy(NodeConfig config, String by, Consumer<Path> setAside)
      throws IOException {
    StoreSpec store = Peers.storeOf(config);
    try (NodeLock ignored = NodeLock.acquire(config)) {
      Links.refuseIn(Layout.of(config), Layout.of(config));
      new NodeFences(config).gather();
      LiveJournal.replay(config);
      List<Step> steps = new ArrayList<>();
      for (int shard : Layout.shardsOf(config)) {
        Layout layout = Layout.of(config, shard);
        var backups = new Backups(store, layout);
        Backup newest = backups.newest().orElse(null);
        if (newest != null) {
          var data = new DataFolder(layout.data());
          boolean keepsData = mustKeep(data, store, new RestoreCheck(config, shard, newest));
          steps.add(new Step(layout, data, backups, newest, keepsData));
        }
      }
      checkState(!steps.isEmpty(), "%s has no backup", config.name());
      try {
        // Every copy comes first, because taking a backup prunes one that has expired.
        for (Step step : steps) {
          step.copyIn(store);
        }
        for (Step step : steps) {
          step.keepData(config, setAside);
        }
      } catch (IllegalStateException e) {
        for (Step step : steps) {
          step.data().tidy();
        }
        throw e;
      }
      Path spool = Layout.of(config).auditSpool();
      LiveSpool.leave(config, spool, LiveSpool.action(NodeAction.Kind.RESTORE, by));
      for (Step step : steps) {
        step.data().swapIn();
      }
      return steps.stream().map(step -> step.newest().info()).toList();
    }
  }

  /**
   * A copy with a log of its own is refused instead, since it could not serve from the backup. A
   * replica's primary may only be down.
   */
  private static boolean mustKeep(DataFolder data, StoreSpec store, RestoreCheck check)
      throws IOException {
    if (store.primary() != null) {
      return !check.isHeldElsewhere(store.primary());
    }
    String gap = check.gapInLog();
    checkState(
        gap == null,
        "Nothing was restored, because %s may hold rows that the backup and the log cannot bring back: %s."
            + " Start the node as it is, and see \"cenotaph status\". If that folder is of no use, move it away and restore again",
        data.current(),
        gap);
    return false;
  }

  private record Step(
      Layout layout, DataFolder data, Backups backups, Backup newest, boolean keepsData) {
    void copyIn(StoreSpec store) throws IOException {
      data.copyIn(newest);
      String damage = data.damageInIncoming(store.kind());
      checkState(
          damage == null,
          "Nothing was restored, because the backup %s is damaged: %s. Move it away, and restore an older one or start the node as it is",
          newest.folder(),
          damage);
      if (store.kind() == StoreKind.QUEUE && store.primary() == null) {
        int revived = OldDeadLetters.revivedBySwap(data, layout);
        checkState(
            revived == 0,
            "Nothing was restored, because only %s knows that %s of its jobs became dead letters under 0.1.0. Start the node, which logs them, and stop it once it is ready. Then restore again. If that folder is of no use, move it away, and those jobs are handed out again",
            data.current(),
            revived);
      }
    }

    /** A replica takes no record while it has a note, so an earlier restore's goes furthest. */
    void keepData(NodeConfig config, Consumer<Path> setAside) {
      Optional<ReplacedRows> earlier = ReplacedRows.in(data);
      earlier.ifPresent(data::noteInIncoming);
      if (!keepsData) {
        return;
      }
      StoreKind kind = Peers.storeOf(config).kind();
      try (var engine = JournaledEngine.open(data.current(), Engines.of(kind))) {
        if (ReceivedLog.endOf(data).offset() > engine.marker().offset()) {
          rollForward(config, engine);
        }
        setAside.accept(backups.takeAside(engine, engine.marker()).folder());
        data.noteInIncoming(earlier.orElse(ReplacedRows.endingAt(engine.marker())));
      } catch (IOException | UncheckedIOException e) {
        throw new IllegalStateException(
            ("Nothing was restored, because no primary shows that it has the rows in %s, and they cannot be set aside: %s."
                    + " Start the primary, or move that folder away, and restore again")
                .formatted(data.current(), e.getMessage()),
            e);
      }
    }

    private void rollForward(NodeConfig config, JournaledEngine engine) throws IOException {
      try (var fences =
              new FenceLog(new FolderDisk(new NodeFences(config).folder()), config.cluster().id());
          var received = new ReceivedLog(data, layout.receivedValues())) {
        RollForward.Audit toSpool =
            LiveSpool.leavingReplayRefusals(config, layout.auditSpool(), fences)::accept;
        received.rollForward(engine, new RollForward(Tombstones.of(fences), toSpool));
      }
    }
  }
}
