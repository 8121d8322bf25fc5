package dev.cenotaph.simulation.store;

import com.google.common.collect.Iterables;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.replication.StoredData;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All that outlasts a store process. */
public final class StoreDisks implements StoredData {
  private static final int RETAINED = 2;

  DataFolder data = DataFolder.EMPTY;
  List<DataFolder> backups = List.of();
  SimDisk log = SimDisk.writingInAnyOrder();
  SimDisk fences = new SimDisk();
  SimDisk spool = new SimDisk();

  /** The frames that a replica has received, which lie in its data folder. */
  SimDisk received = new SimDisk();

  /** How far a replica has applied its primary's log since its data was last replaced. */
  long appliedThrough;

  // Null except while a rebuilt copy swaps them in.
  DataFolder incoming;
  SimDisk nextLog;

  /** Whether a swap has begun since the last start, and no fault but a crash has followed. */
  boolean justRebuilt;

  public DataFolder data() {
    return data;
  }

  /** Holds a primary's write log, or what a replica has received. */
  public SimDisk log() {
    return log;
  }

  public SimDisk fences() {
    return fences;
  }

  public SimDisk spool() {
    return spool;
  }

  @Override
  public LogMarker marker() {
    return data.marker();
  }

  @Override
  public Optional<Snapshot> newestBackup() {
    return backups.stream().reduce((older, newer) -> newer).map(DataFolder::snapshot);
  }

  @Override
  public void restoreBackup(Predicate<LogMarker> continued) {
    data = Iterables.getLast(backups);
  }

  /** Puts another data folder in place, with the frames that lie in it. */
  void replaceData(DataFolder other, SimDisk frames) {
    data = other;
    received = frames;
    appliedThrough = 0;
  }

  void keep(DataFolder backup) {
    int dropped = Math.max(0, backups.size() + 1 - RETAINED);
    backups = Stream.concat(backups.stream().skip(dropped), Stream.of(backup)).toList();
  }

  /** The disks as a crash at this moment would leave them. */
  StoreDisks afterCrash(World world) {
    StoreDisks left = new StoreDisks();
    left.data = data;
    left.backups = backups;
    left.log = log.afterCrash(world);
    left.fences = fences.afterCrash(world);
    left.spool = spool.afterCrash(world);
    left.received = received.afterCrash(world);
    left.appliedThrough = appliedThrough;
    left.incoming = incoming;
    left.justRebuilt = justRebuilt;
    left.nextLog = nextLog == null ? null : nextLog.afterCrash(world);
    return left;
  }
}
