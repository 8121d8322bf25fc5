package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.data.ReceivedLog;
import dev.cenotaph.store.log.Lender;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.replica.Redo;
import dev.cenotaph.store.replication.Follower;
import dev.cenotaph.store.replication.PrimaryLink;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import dev.cenotaph.store.replication.ServedMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The production follower of a replica, and its link to the primary over the simulated network. */
final class SimReplica implements SimRole, PrimaryLink {
  private static final Duration SEED_DEADLINE = Duration.ofSeconds(2);

  private record Seed(DataFolder backup, ReplicationException refusal) {}

  private final World world;
  private final StoreProcess process;
  private final StoreHost host;
  private final SimDisk disk;
  private final SimValues values;
  private final ValueFiles files;
  private final ServedMark served;
  private final StoreDisks disks;
  private final ReceivedLog frames;
  private SimData data;
  private Follower follower;
  private DataFolder incoming;

  SimReplica(World world, StoreProcess process) {
    this.world = world;
    this.process = process;
    host = process.host();
    disk = process.disks().log;
    Disk received = disk.folder("received");
    values = new SimValues(() -> received);
    files = new ValueFiles(received, values);
    served = new ServedMark(disk);
    disks = process.disks();
    frames = new ReceivedLog(disks.received, Lender.NONE, files, 200, new SplittableRandom(1));
  }

  @Override
  public SimValues values() {
    return values;
  }

  @Override
  public void start(SimData open, Participant participant) {
    data = open;
    SimLoop loop = process.inbox().process().loop("follower");
    // Only a repair needs the lineage, and none is simulated.
    follower =
        new Follower(
            loop,
            this,
            open,
            files,
            served,
            next -> frames.append(next, participant::heldTombstones),
            lineage -> {});
    new Redo(loop, open, frames, files, this::redone).start();
  }

  private void redone() {
    long reached = data.replayer().offset();
    world.require(
        reached >= disks.appliedThrough,
        Promise.REPLICA_KEEPS_WHAT_IT_APPLIED,
        "%s had applied the log to %d, and is back at %d",
        host,
        disks.appliedThrough,
        reached);
    follower.start();
  }

  /** What {@code ReceivedFiles} waits for. A purge that fails is tried again. */
  @Override
  public void awaitApplied() {
    if (!frames.isRedone() || data.applier().offset() < frames.cut()) {
      throw new UncheckedIOException(new IOException("The replica has frames left to apply"));
    }
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones) {
    frames.trim(data.checkpointOffset(), data.checkpointOffset());
  }

  /** Every row of which the received frames hold anything. */
  Stream<Row> rowsInFiles() {
    return disks.received.allContents().flatMap(SimValues::spelledIn);
  }

  @Override
  public void maintain() {
    if (follower.seeded() && !process.abandoned()) {
      world.note("state: replica seeds itself", host, incoming.marker());
      host.restoreFrom(incoming, Duration.ZERO);
      return;
    }
    disks.appliedThrough = Math.max(disks.appliedThrough, data.applier().offset());
    frames.trim(data.checkpointOffset(), data.applier().offset());
    served.maintain(data, follower);
    if (follower.diverged()) {
      world.require(
          host.shard().map(SimShard::lossAccepted).orElse(!host.primary().abandoned().isEmpty()),
          Promise.NO_FALSE_ALARM,
          "%s is told that it has diverged, though its primary has had only one history",
          host);
      world.count("state: replica has diverged");
      follower.giveUpData();
    }
  }

  @Override
  public Subscription follow(LogMarker from, Receiver receiver) {
    return SimStream.open(world, process.inbox(), source(), from, receiver);
  }

  @Override
  public void seed(LogMarker from, SeedListener listener) {
    world
        .network()
        .call(
            process.inbox(),
            source(),
            SEED_DEADLINE,
            primary -> CompletableFuture.completedFuture(seedOf(primary, from)))
        .exceptionally(lost -> new Seed(null, new ReplicationException(Kind.AWAY, "No answer")))
        .thenAccept(
            seed -> {
              if (seed.backup == null) {
                listener.onFailure(seed.refusal);
              } else {
                incoming = seed.backup;
                listener.onFetched();
              }
            });
  }

  @Override
  public void offer() {
    world.count("state: replica hears that the log is lost");
  }

  private Address<StoreProcess> source() {
    return host.shard().map(SimShard::guessPrimary).orElse(host.primary()).address();
  }

  private static Seed seedOf(StoreProcess primary, LogMarker from) {
    try {
      return new Seed(primary.asPrimary().seed(from), null);
    } catch (ReplicationException e) {
      return new Seed(null, e);
    }
  }
}
