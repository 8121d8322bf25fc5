package dev.cenotaph.simulation.store;

import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** All that outlasts a store process. */
public final class StoreDisks {
  record Logged(Row row, long fencePosition) {}

  final List<Logged> log = new ArrayList<>();
  int synced;
  DataFolder data = DataFolder.EMPTY;
  SimDisk fences = new SimDisk();
  SimDisk spool = new SimDisk();

  public DataFolder data() {
    return data;
  }

  public SimDisk fences() {
    return fences;
  }

  public SimDisk spool() {
    return spool;
  }

  public Stream<Row> logged() {
    return log.stream().map(Logged::row);
  }

  /** The disks as a crash at this moment would leave them. */
  StoreDisks afterCrash(World world) {
    StoreDisks left = new StoreDisks();
    left.synced = world.random().nextInt(synced, log.size() + 1);
    left.log.addAll(log.subList(0, left.synced));
    left.data = data;
    left.fences = fences.afterCrash(world);
    left.spool = spool.afterCrash(world);
    return left;
  }
}
