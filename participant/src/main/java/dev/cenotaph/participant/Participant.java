package dev.cenotaph.participant;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a store node: the gate, the saga and the audit trail, around an engine. It
 * touches the world only through its {@link Environment}; {@link LiveParticipant} gives it the real
 * one.
 *
 * <p>It commits a new incarnation, compares the engine's progress with what the node has confirmed,
 * fetches the fences that it lacks, and sweeps again whatever a restore brought back. Then, once
 * the store has called {@link #open}, it serves. A store that replaces its data starts a new one.
 */
public final class Participant {
  static final String GATE_LOOP = "gate";

  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration WHILE_UNREGISTERED = Duration.ofSeconds(1);

  /** A process that rejoins may go on as its node, but must not depose another. */
  private static final long NO_INCARNATION = -1;

  /** A recent view of the node, for people and metrics. */
  public record Status(
      Condition condition, long incarnation, long fencePosition, long backlog, int exceptions) {}

  /** A store's rows. With no custody it is never patrolled, and never shown as purged. */
  public record Storage(Engine engine, Verifier verifier, @Nullable Custody custody) {}

  private final Identity identity;
  private final Settings settings;
  private final Environment env;
  private final Loop loop;
  private final long bootId;
  private final FenceLog fences;
  private final Spool spool;
  private final AuthorityCalls calls;
  private final AuditShipper audit;
  private final HeldLease lease;
  private final Contact contact;
  private final Barrier barrier;
  private final Relay relay;
  private final DivergenceWatch divergence;
  private final FencedGate gate;
  private final SweepPass.Tools tools;
  private final @Nullable Custody custody;
  private final @Nullable Mirror mirror;
  private @Nullable Saga saga;
  private volatile @Nullable Watch watch;
  private long incarnation;
  private Standing standing = Standing.CURRENT;
  private boolean opened;
  private volatile Condition condition = Condition.STARTING;
  private volatile Status status = new Status(Condition.STARTING, 0, 0, 0, 0);

  /** Loads the node's fences and spool, which blocks, and starts in the background. */
  public static Participant start(
      Identity identity, Settings settings, Environment env, Engine engine, Verifier verifier) {
    return start(identity, settings, env, new Storage(engine, verifier, null));
  }

  /** The same, for a store that can be patrolled and purged too. */
  public static Participant start(
      Identity identity, Settings settings, Environment env, Storage storage) {
    Participant participant = new Participant(identity, settings, env, storage);
    participant.loop.execute(participant::begin);
    return participant;
  }

  private Participant(Identity identity, Settings settings, Environment env, Storage storage) {
    custody = storage.custody;
    this.identity = identity;
    this.settings = settings;
    this.env = env;
    loop = env.loops().apply(GATE_LOOP);
    bootId = env.random().nextLong();
    fences = new FenceLog(env.fenceDisk(), identity.clusterId());
    spool = new Spool(env.spoolDisk());
    AuthorityLink link = env.link();
    calls = new AuthorityCalls(loop, link.members(), env.random().nextInt(link.members()));
    RefusalBatch source =
        RefusalBatch.newBuilder()
            .setNode(identity.node())
            .setStore(identity.store().name())
            .setBootId(bootId)
            .build();
    Worker spooler = new Worker(env.loops().apply("audit-spool"), loop);
    audit = new AuditShipper(link, calls, spool, spooler, source);
    Judge judge = new Judge(fences);
    Drain drain = new Drain(loop);
    Pace pace = new Pace(loop);
    Wiring wiring = new Wiring();
    lease = new HeldLease(loop, identity.store().lease());
    contact = new Contact(loop, lease, settings.deadline());
    barrier = new Barrier(loop, link, fences, settings.barrierInterval(), lease, wiring);
    relay = new Relay(barrier, fences, env.metrics());
    if (storage.engine instanceof MirroredEngine mirrored) {
      Worker installer = new Worker(env.loops().apply("mirror"), loop);
      mirror = new Mirror(mirrored, installer, fences, lease, barrier::request);
      drain.include(mirror);
    } else {
      mirror = null;
    }
    divergence = new DivergenceWatch(loop, link, calls, fences, barrier);
    Admission admission = new Admission(loop, judge, drain, pace, audit, env.metrics());
    gate = new FencedGate(loop, settings, admission, wiring);
    Worker engineWorker = new Worker(env.engineLoop(), loop);
    tools =
        new SweepPass.Tools(
            storage.engine,
            engineWorker,
            storage.engine.commitsAside()
                ? new Worker(env.loops().apply("commit"), loop)
                : engineWorker,
            storage.verifier,
            judge,
            drain,
            pace,
            new Brakes(loop, identity.store().shards()));
  }

  public Gate gate() {
    return gate;
  }

  /** Null unless the engine is a {@link MirroredEngine}. */
  public @Nullable Mirror mirror() {
    return mirror;
  }

  /**
   * Takes over refusals that the engine has recorded itself. The result is true once they are
   * durable, and false if the spool is full. Handing them over twice is safe.
   */
  public CompletableFuture<Boolean> audit(RefusalBatch recorded) {
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    if (spool.bytes() >= settings.spoolBytes()) {
      saved.complete(false);
    } else {
      loop.execute(() -> audit.adopt(recorded, saved));
    }
    return saved;
  }

  /** Answers another node's barrier on the gate's loop, or never. Any thread may call. */
  public void relay(BarrierRequest request, Consumer<BarrierReply> answer) {
    loop.execute(() -> relay.ask(request, answer));
  }

  /** Says that the store has rolled forward. Until then only {@link Gate#replay} passes. */
  public void open() {
    loop.execute(
        () -> {
          opened = true;
          advance();
        });
  }

  public Condition condition() {
    return condition;
  }

  /** Whether it has been without the authority for so long that it can only refuse. */
  public boolean cutOff() {
    return contact.lost();
  }

  public Status status() {
    return status;
  }

  /** This process, and up to {@code limit} of its fences, for a recovery. Any thread may call. */
  public FenceCopyReply fenceCopy(long after, long limit) {
    LogHead head = fences.head();
    long from = Math.min(after, head.getPosition());
    long through = Math.min(from + limit, head.getPosition());
    return FenceCopyReply.newBuilder()
        .setFrom(Incarnation.newBuilder().setNode(identity.node()).setNumber(status.incarnation()))
        .setBootId(bootId)
        .setHead(head)
        .addAllFences(fences.read(from + 1, through))
        .setThrough(fences.headAt(through))
        .setLeaseMs(lease.lengthMs())
        .build();
  }

  /** Empty until the node has its incarnation. */
  Optional<Watch> watch() {
    return Optional.ofNullable(watch);
  }

  long heldBytes() {
    return gate.heldBytes();
  }

  long spoolBytes() {
    return spool.bytes();
  }

  /** Only once the loops have stopped. */
  void closeFiles() {
    fences.close();
    spool.close();
  }

  private void begin() {
    audit.unspool();
    tick();
    tools
        .engineWorker()
        .call(
            this::startRequest,
            this::incarnate,
            error -> {
              throw new IllegalStateException("Cannot read the store's progress", error);
            });
  }

  /** Says what the node's files have been swept and purged of, so it reads the disk. */
  private StartRequest startRequest() throws IOException {
    return StartRequest.newBuilder()
        .setClusterId(identity.clusterId())
        .setNode(identity.node())
        .setBootId(bootId)
        .setLeaseMs(lease.lengthMs())
        .setProgress(tools.engine().progress().toMessage())
        .setPurged((custody == null ? Positions.NONE : custody.purger().purged()).toMessage())
        .build();
  }

  private void incarnate(StartRequest request) {
    calls.call(
        member -> env.link().start(member, request),
        reply -> {
          switch (reply.getStanding()) {
            case CURRENT -> resume(Positions.from(request.getProgress()), reply);
            case SUPERSEDED ->
                incarnate(request.toBuilder().setReplaces(reply.getIncarnation()).build());
            default -> {
              standing = Standing.UNREGISTERED;
              loop.schedule(WHILE_UNREGISTERED, () -> incarnate(request));
            }
          }
        });
  }

  private void resume(Positions own, StartReply record) {
    standing = Standing.CURRENT;
    incarnation = record.getIncarnation();
    Incarnation self = self(record);
    Receipts receipts =
        new Receipts(
            loop, env.link(), calls, self, Positions.from(record.getConfirmed()), this::stand);
    saga = new Saga(identity, fences, tools, receipts, env.loops(), this::advance);
    saga.resume(own, record);
    Lapses lapses = new Lapses(receipts, saga, env.metrics());
    Post post =
        new Post(identity, fences, barrier, tools, receipts, lapses, env.loops(), env.metrics());
    watch = new Watch(post, custody, record.getCustody());
    divergence.judge(fences.position(), record.getHead());
    lease.begin(Duration.ofMillis(record.getEarlierLeaseMs()));
    barrier.begin(self);
    advance();
  }

  /** Serves nothing until the saga has compared its progress with the recovered authority's. */
  private void rejoin() {
    stand(Standing.RECOVERED);
    StartRequest request =
        StartRequest.newBuilder()
            .setClusterId(identity.clusterId())
            .setNode(identity.node())
            .setBootId(bootId)
            .setReplaces(NO_INCARNATION)
            .build();
    calls.call(
        member -> env.link().start(member, request),
        record -> {
          standing = record.getStanding();
          if (standing == Standing.CURRENT) {
            incarnation = record.getIncarnation();
            Positions withdrawn = requireNonNull(watch).withdrawn();
            requireNonNull(saga).rejoin(record, self(record));
            requireNonNull(watch).rejoin(record.getCustody(), withdrawn);
            divergence.judge(fences.position(), record.getHead());
            barrier.rejoin(self(record));
          }
          advance();
        });
  }

  private Incarnation self(StartReply record) {
    return Incarnation.newBuilder()
        .setNode(identity.node())
        .setNumber(record.getIncarnation())
        .setEra(record.getEra())
        .build();
  }

  private void stand(Standing now) {
    if (now != Standing.CURRENT) {
      standing = now;
      barrier.end();
    }
    advance();
  }

  private void tick() {
    loop.schedule(TICK, this::tick);
    barrier.tick();
    divergence.tick();
    advance();
    gate.expireOverdue();
    if (condition == Condition.SERVING) {
      requireNonNull(watch).tick(barrier.directives());
    }
    publish();
  }

  private void advance() {
    contact.update(barrier.passed());
    Condition now = assess();
    if (now != condition) {
      condition = now;
      publish();
      if (now == Condition.SERVING || now == Condition.STARTING || now == Condition.QUARANTINED) {
        LOG.info("{} is {}", identity.node(), now);
      } else {
        LOG.error("{} is {}, and refuses every request", identity.node(), now);
      }
    }
    if (standing == Standing.CURRENT && !divergence.diverged()) {
      relay.release();
    }
    gate.release();
    if (mirror != null) {
      mirror.advance(condition);
    }
    if (saga != null
        && barrier.passed() > 0
        && standing == Standing.CURRENT
        && !divergence.diverged()) {
      saga.advance(barrier.directives());
    }
  }

  private Condition assess() {
    if (standing != Standing.CURRENT) {
      return switch (standing) {
        case SUPERSEDED -> Condition.SUPERSEDED;
        case RECOVERED -> Condition.STARTING;
        default -> Condition.UNREGISTERED;
      };
    }
    if (divergence.diverged()) {
      return Condition.DIVERGED;
    }
    if (saga != null && saga.quarantined()) {
      return Condition.QUARANTINED;
    }
    return opened && barrier.passed() > 0 ? Condition.SERVING : Condition.STARTING;
  }

  private void publish() {
    long backlog = saga == null ? 0 : saga.backlog();
    int exceptions = saga == null ? 0 : saga.exceptions();
    status = new Status(condition, incarnation, fences.position(), backlog, exceptions);
  }

  /** Joins the gate and the barrier, each of which needs the other. */
  private final class Wiring implements Barrier.Listener, FencedGate.Node {
    @Override
    public int sending() {
      return gate.roundStarting() + relay.roundStarting();
    }

    @Override
    public void fetched(List<Fence> fresh) {
      requireNonNull(saga).fetched(fresh);
    }

    @Override
    public void advanced() {
      advance();
    }

    @Override
    public void recovered() {
      rejoin();
    }

    @Override
    public void superseded() {
      stand(Standing.SUPERSEDED);
    }

    @Override
    public Condition condition() {
      return condition;
    }

    @Override
    public boolean spoolFull() {
      return spool.bytes() >= settings.spoolBytes();
    }

    @Override
    public Barrier barrier() {
      return barrier;
    }

    @Override
    public HeldLease lease() {
      return lease;
    }
  }
}
