package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Io;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.writable.SeedSwap;
import java.util.List;

/** The production swap of a rebuilt copy's folders, which a crash may cut short at any step. */
final class SimSeedSwap implements SeedSwap.Steps {
  private static final double CRASH_CHANCE = 0.1;

  private final World world;
  private final StoreHost host;
  private final StoreDisks disks;
  private final boolean mayCrash;
  private boolean crashed;

  private SimSeedSwap(World world, StoreHost host, StoreDisks disks, boolean mayCrash) {
    this.world = world;
    this.host = host;
    this.disks = disks;
    this.mayCrash = mayCrash;
  }

  /** Once the fetched data and the next log are on the disks. */
  static void carryOut(World world, StoreHost host) {
    host.disks().justRebuilt = true;
    var swap = new SimSeedSwap(world, host, host.disks(), true);
    Io.run(() -> SeedSwap.finish(swap));
    if (swap.goesOn("backup")) {
      swap.disks.backups = List.of(swap.disks.data);
    }
  }

  static void finishAtStart(World world, StoreHost host, StoreDisks disks) {
    Io.run(() -> SeedSwap.finish(new SimSeedSwap(world, host, disks, false)));
  }

  private boolean goesOn(String step) {
    if (mayCrash && !crashed && world.chance(CRASH_CHANCE)) {
      crashed = true;
      world.note("state: copy crashes while a backup is swapped in", host, step);
    }
    return !crashed;
  }

  @Override
  public boolean hasNextLog() {
    return disks.nextLog != null;
  }

  @Override
  public void dropLogAndBackups() {
    if (goesOn("drop")) {
      host.retireLog(disks);
      disks.backups = List.of();
    }
  }

  @Override
  public void swapInData() {
    if (goesOn("swap") && disks.incoming != null) {
      disks.data = disks.incoming;
      disks.incoming = null;
    }
  }

  @Override
  public void renameNextLog() {
    if (goesOn("rename")) {
      disks.log = disks.nextLog;
      disks.nextLog = null;
    }
  }
}
