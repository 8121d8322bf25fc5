package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.audit.AuditShipper;
import dev.cenotaph.participant.audit.Spool;
import dev.cenotaph.participant.audit.SpoolShipper;
import dev.cenotaph.participant.barrier.Barrier;
import dev.cenotaph.participant.barrier.BarrierPacer;
import dev.cenotaph.participant.barrier.Contact;
import dev.cenotaph.participant.barrier.DivergenceWatch;
import dev.cenotaph.participant.barrier.FenceFollower;
import dev.cenotaph.participant.barrier.FetchTurn;
import dev.cenotaph.participant.barrier.HeldLease;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.Admission;
import dev.cenotaph.participant.gate.Drain;
import dev.cenotaph.participant.gate.FencedGate;
import dev.cenotaph.participant.gate.Judge;
import dev.cenotaph.participant.saga.NewerRows;
import dev.cenotaph.participant.saga.Surveyor;
import dev.cenotaph.participant.saga.SweepBudget;
import dev.cenotaph.participant.saga.SweepCounts;
import dev.cenotaph.participant.saga.SweepPass;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds and joins the parts of a node that exist before it has an incarnation. */
final class Wiring {
  final Loop loop;
  final long bootId;
  final FenceLog fences;
  final @Nullable Spool ownSpool;
  final SpoolShipper spool;
  final AuthorityCalls calls;
  final AuditShipper audit;
  final HeldLease lease;
  final Contact contact;
  final Barrier barrier;
  final ShardView shard;
  final OrderMemory orders;
  final BooleanSupplier crowded;

  final Witness witness;
  final Witness.Seat seat;
  final DivergenceWatch divergence;
  final FencedGate gate;
  final LogMarks logMarks;
  final SweepPass.Tools tools;
  final StoreOwnership ownership;
  final FenceFollower follower;
  final @Nullable Mirror mirror;

  Wiring(
      Identity identity,
      Settings settings,
      Environment env,
      Participant.Storage storage,
      LifeCycle node) {
    loop = env.loops().apply(Participant.GATE_LOOP);
    bootId = env.random().nextLong();
    NodeParts ofNode = env.node();
    fences = ofNode == null ? new FenceLog(env.fenceDisk(), identity.clusterId()) : ofNode.fences();
    AuthorityLink link = env.link();
    calls = new AuthorityCalls(loop, link, env.random().nextInt(link.members()));

    SpoolShipper shared = env.sharedSpool();
    if (shared == null) {
      ownSpool = new Spool(env.spoolDisk(), identity, loop::epochMillis);
      Worker spooler = new Worker(env.loops().apply("audit-spool"), loop);
      spool = new SpoolShipper(ownSpool, spooler, link, calls);
    } else {
      ownSpool = null;
      spool = shared;
    }
    audit = auditFor(identity, bootId, link);
    lease = new HeldLease(loop, identity.store().lease());
    contact = new Contact(loop, lease, settings.deadline());
    BarrierPacer pacer = new BarrierPacer(loop, settings.barrierInterval());
    FetchTurn fetches = ofNode == null ? new FetchTurn() : ofNode.fetches();
    barrier = new Barrier(loop, link, fences, fetches, pacer, lease, node);
    logMarks = new LogMarks(loop, barrier.marks());
    shard = new ShardView(identity, env, this);
    orders = ofNode == null ? new OrderMemory(loop, identity, env) : ofNode.orders();
    crowded = ofNode == null ? () -> false : ofNode.crowded();

    MirroredEngine mirrored = storage.engine().asMirrored().orElse(null);
    if (mirrored != null) {
      Worker installer = new Worker(env.loops().apply("mirror"), loop);
      mirror = new Mirror(mirrored, installer, fences, lease, barrier::request);

    } else {
      mirror = null;
    }
    witness = ofNode == null ? loneWitness(env) : ofNode.witness();
    seat = witness.seat(identity, bootId, node::condition);
    divergence = new DivergenceWatch(loop, link, calls, fences, barrier, witness);
    tools =
        toolsFor(
            identity,
            storage,
            new Worker(env.engineLoop(), loop),
            env.loops(),
            identity.store().kind() != StoreKind.EXTERNAL);
    if (mirror != null) {
      tools.drain().include(mirror::at);
    }
    Admission admission =
        new Admission(
            loop,
            new Judge(fences),
            tools.drain(),
            tools.budget(),
            audit,
            tools.counts(),
            env.metrics());
    gate = new FencedGate(loop, settings, admission, pacer, node);
    ownership = new StoreOwnership(storage.engine(), tools.engineWorker());
    follower = new FenceFollower(loop, link, fences, identity, contact::heard);
  }

  /** With one copy, its calls and files are the same at every feature level. */
  private Witness loneWitness(Environment env) {
    Worker saver = new Worker(env.loops().apply("witness"), loop);
    return new Witness(saver, env.spoolDisk(), env.link());
  }

  /** Ships refusals under a copy's name, by way of the node's spool if need be. */
  AuditShipper auditFor(Identity copy, long copyBootId, AuthorityLink link) {
    RefusalBatch source =
        RefusalBatch.newBuilder()
            .setNode(copy.node())
            .setStore(copy.store().name())
            .setBootId(copyBootId)
            .build();
    return new AuditShipper(loop, link, calls, spool, source);
  }

  /** What one copy's saga works with. Only the fences are the node's. */
  SweepPass.Tools toolsFor(
      Identity identity,
      Participant.Storage storage,
      Worker engineWorker,
      Function<String, Loop> loops,
      boolean keepsNewerRows) {
    Loop home = engineWorker.home();
    Drain drain = new Drain(home);
    SweepBudget budget = new SweepBudget(home, identity.store().shards());
    SweepCounts counts =
        new SweepCounts(storage.verifier(), new Worker(loops.apply("count"), home));

    Surveyor surveyor = new Surveyor(storage.verifier());
    return new SweepPass.Tools(
        storage.engine(),
        engineWorker,
        storage.engine().commitsAside() ? new Worker(loops.apply("commit"), home) : engineWorker,
        surveyor.verifier(),
        surveyor,
        drain,
        budget,
        counts,
        new NewerRows(keepsNewerRows, fences),
        fences);
  }
}
