package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.SplitNews;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.split.ChildStart;
import dev.cenotaph.store.split.Portion;
import dev.cenotaph.store.writable.Acks;
import java.io.IOException;
import java.util.function.Consumer;

/** Stands in for the steps of a split that touch an engine's files. The log's are the real ones. */
public final class SimCopySplit {
  private final World world;
  private final StoreProcess process;
  private final SimCustody custody;
  private SimLoop loop;

  SimCopySplit(World world, StoreProcess process, SimCustody custody) {
    this.world = world;
    this.process = process;
    this.custody = custody;
  }

  /** Runs a step on a loop of the process, if its data is open and no step is under way. */
  public void run(Runnable step) {
    if (loop == null) {
      loop = process.inbox().process().loop("split");
    }
    if (process.condition() == Condition.SERVING && !loop.inTask()) {
      loop.execute(step);
    }
  }

  public SplitNews.Builder news() {
    return SplitNews.newBuilder()
        .setShards(portion().modulus())
        .setIncarnation(process.incarnation());
  }

  public Portion portion() {
    return process.ownership().portion();
  }

  /** Does nothing unless the copy takes writes. */
  public void cut(Consumer<Cut> committed) {
    CopyLog log = process.copyLog();
    if (log != null && log.writer() != null && log.log() != null) {
      WriteLog records = log.log();
      Acks.blank(log.writer())
          .thenApply(
              at -> ChildStart.cutAt(records.lineage(), at, process.host().name(), world.random()))
          .thenAccept(committed);
    }
  }

  /** A real repair skips far past the cut, but a simulated one may begin again from nothing. */
  public boolean hasReachedCut() {
    return process.host().shard().orElseThrow().lossAccepted()
        || process.data().applier().offset() >= portion().cut().getOffset();
  }

  /** Takes a snapshot now. The result puts it on a child's disks. */
  public Consumer<StoreHost> snapshot() {
    var start = new ChildStart(portion().cut());
    DataFolder rows = process.data().snapshot().asSeed();
    SimDisk fences = process.disks().fences.afterCrash(world);
    Lineage lineage =
        process.copyLog() == null ? null : process.asPrimary().log().orElseThrow().lineage();
    return child -> {
      if (lineage == null || start.isHeldBy(lineage, rows.marker())) {
        child.inherit(rows.at(start.marker()));
        child.disks().fences = fences;
        if (lineage != null) {
          start.createLog(
              new LogFolder(child.disks().log, SimPrimary.WRITES, null), lineage, world.random());
        }
      }
    };
  }

  /** Says whether the other half's rows have left the data, the log and the backups. */
  public boolean clean() {
    Portion portion = portion();
    StoreDisks disks = process.disks();
    if (disks.data.heldModulus() < portion.modulus()) {
      process.engine().keepOnly(portion::owns);
      try {
        Io.checked(() -> custody.purge(custody.purged(), portion.others(), Throttle.NONE));
      } catch (IOException tryAgain) {
        return false;
      }
      disks.data = disks.data.holdingOnly(portion.modulus());
    }
    while (disks.backups.stream().anyMatch(old -> old.heldModulus() < portion.modulus())) {
      process.data().backUp();
    }
    return true;
  }

  @Override
  public String toString() {
    return "shard "
        + portion().shard()
        + " is "
        + process.condition()
        + " at offset "
        + process.data().applier().offset()
        + ", and holds modulus "
        + process.disks().data.heldModulus();
  }
}
