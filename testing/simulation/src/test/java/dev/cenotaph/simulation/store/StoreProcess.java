package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Environment;
import dev.cenotaph.participant.FenceSource;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.simulation.authority.SimLink;
import dev.cenotaph.simulation.world.Endpoint;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.split.Ownership;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production {@link Participant}, write log and replication around a stand-in engine. */
public final class StoreProcess implements Endpoint {
  private static final Duration UPKEEP = Duration.ofMillis(250);

  private final World world;
  private final StoreHost host;
  private final Identity identity;
  private final StoreDisks disks;
  private final SimLoop inbox;
  private final SimLoop engineLoop;
  private final SimLoop readLoop;
  private final SimEngine engine;
  private final SimRole role;
  private final SimData data;
  private final Ownership ownership;
  private Participant participant;
  private SimCopySplit split;
  private Condition lastCondition = Condition.STARTING;

  StoreProcess(World world, StoreHost host, SimProcess process) {
    this.world = world;
    this.host = host;
    disks = host.disks();
    ownership = new Ownership(host.identity().shard(), host.identity().store().shards());
    inbox = process.loop("network");
    engineLoop = process.loop("engine");
    readLoop = process.loop("reads");
    role = host.primary() == null ? new SimPrimary(world, this) : new SimReplica(world, this);
    identity =
        host.identity().holding(Math.max(host.identity().heldModulus(), disks.data.heldModulus()));
    engine = new SimEngine(world, disks, host.ailments(), host.removedByPatrol());
    data = new SimData(world, engine, disks, engineLoop, role.values(), host::committed);
    inbox.execute(this::start);
  }

  @Override
  public SimLoop inbox() {
    return inbox;
  }

  public StoreHost host() {
    return host;
  }

  public Ownership ownership() {
    return ownership;
  }

  /** Null until the process has started. */
  public SimCopySplit split() {
    return split;
  }

  public StoreDisks disks() {
    return disks;
  }

  public SimEngine engine() {
    return engine;
  }

  /** What a recovery of the authority reads. */
  public FenceSource fences() {
    return participant;
  }

  public boolean spoolIsEmpty() {
    return participant != null && participant.spoolBytes() == 0;
  }

  public Condition condition() {
    return participant == null ? Condition.STARTING : participant.condition();
  }

  /** Every row of which a primary's log, or a replica's received frames, hold anything on disk. */
  public Stream<Row> rowsInLog() {
    if (role instanceof SimReplica replica && data.opened()) {
      return replica.rowsInFiles();
    }
    return role instanceof SimPrimary primary && data.opened()
        ? disks.log.inspect(primary::rowsInFiles)
        : Stream.empty();
  }

  SimPrimary asPrimary() {
    return (SimPrimary) role;
  }

  SimData data() {
    return data;
  }

  long incarnation() {
    return participant == null ? 0 : participant.status().incarnation();
  }

  /** Whether a copy of its machine has taken its name while it still ran. */
  public boolean abandoned() {
    return host.abandoned().contains(this);
  }

  /** {@code served} runs at the moment that the gate lets any of the writes in. */
  public CompletableFuture<List<Verdict>> write(List<Row> writes, Runnable served) {
    return asPrimary()
        .write(writes.stream().map(row -> SimValues.write(row, null, row.id())).toList(), served);
  }

  /** The same, for writes whose ids count up from the sender's first unsettled one. */
  public CompletableFuture<List<Verdict>> write(List<Row> rows, Sender sender, Runnable served) {
    return asPrimary()
        .write(
            IntStream.range(0, rows.size())
                .mapToObj(i -> SimValues.write(rows.get(i), sender, sender.getSettledBelow() + i))
                .toList(),
            served);
  }

  /** Null on a replica, and until the process has started. */
  public CopyLog copyLog() {
    return role instanceof SimPrimary primary ? primary.copyLog() : null;
  }

  /** How the shard's state names this process, or null until it has started. */
  public CopyProcess asCopy() {
    return participant == null
        ? null
        : CopyProcess.newBuilder()
            .setNode(identity.node())
            .setBootId(participant.shard().bootId())
            .setLogId(copyLog().log() == null ? 0 : copyLog().log().id())
            .build();
  }

  /** {@code served} runs at the moment that the gate lets the read in. */
  public CompletableFuture<List<Row>> read(String subject, Runnable served) {
    CompletableFuture<Void> leads = role.confirmPrimary();
    if (leads.isCompletedExceptionally()) {
      return leads.thenApply(never -> List.of());
    }
    return participant
        .gate()
        .read(
            filter -> {
              served.run();
              return leads
                  .thenCompose(confirmed -> data.applier().caughtUp())
                  .thenApplyAsync(
                      caughtUp ->
                          rowsOf(subject).stream()
                              .filter(row -> filter.shows(subject, row.generation()))
                              .toList(),
                      readLoop);
            });
  }

  private List<Row> rowsOf(String subject) {
    if (ownership.portion().hasSplit() && !ownership.portion().owns(subject)) {
      throw new NotPrimaryException();
    }
    return engine.rows().get(subject);
  }

  private void start() {
    role.begin(data);
    Environment env =
        new Environment(
            inbox.process()::loop,
            engineLoop,
            disks.fences,
            disks.spool,
            new SimLink(world.network(), inbox, host.authorities()),
            world.random(),
            new CompositeMeterRegistry());
    var purger = new SimCustody(world, this, data, role);
    Custody custody = purger.custody();
    split = new SimCopySplit(world, this, purger);
    participant =
        Participant.start(
            identity, host.settings(), env, new Participant.Storage(engine, engine, custody));
    data.attach(participant);
    if (host.primary() != null) {
      participant.shard().listen(ownership::heard);
    }
    role.start(data, participant);
    engineLoop.every(UPKEEP, this::upkeep);
  }

  private void upkeep() {
    if (world.chance(0.2)) {
      data.checkpoint();
    }
    if (condition() == Condition.SUPERSEDED && world.chance(0.5)) {
      inbox.process().kill();
    } else {
      role.maintain();
    }
  }

  void noteCondition() {
    if (role instanceof SimPrimary primary) {
      primary.checkOpening();
    }
    if (condition() != lastCondition) {
      lastCondition = condition();
      world.note("state: node is " + lastCondition, host, participant.status());
    }
  }
}
