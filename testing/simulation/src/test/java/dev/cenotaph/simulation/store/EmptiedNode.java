package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.simulation.authority.SimLink;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;

/** A node that has deleted its last copy. It still witnesses. */
public final class EmptiedNode extends Host {
  private final StoreHost before;
  private SimDisk spool;

  public EmptiedNode(World world, StoreHost before) {
    super(world, before.name());
    this.before = before;
    spool = before.disks().spool();
  }

  @Override
  protected void boot(SimProcess fresh) {
    SimLoop loop = fresh.loop("network");
    var link = new SimLink(world.network(), loop, before.authorities());
    new Witness(new Worker(loop, loop), spool, link)
        .speakFor(
            before.identity().clusterId(), before.identity().node(), world.random().nextLong());
  }

  @Override
  protected void losePower() {
    spool = spool.afterCrash(world);
  }
}
