package dev.cenotaph.participant;

import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Participant.Status;
import dev.cenotaph.participant.barrier.Barrier;
import dev.cenotaph.participant.barrier.HeldLease;
import dev.cenotaph.participant.gate.FencedGate;
import dev.cenotaph.participant.gate.GateMemory;
import dev.cenotaph.participant.maintenance.Maintenance;
import dev.cenotaph.participant.saga.ProgressMark;
import dev.cenotaph.participant.saga.ReceiptRoute;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.Reminders;
import dev.cenotaph.participant.saga.Saga;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from its start to serving, and keeps its {@link Condition}.
 *
 * <p>It shuts out earlier writers, commits a new incarnation, compares the engine's progress with
 * what the node has confirmed, fetches the fences that it lacks, and sweeps again whatever a
 * restore brought back. Then, once the store has opened, it serves. Gate loop only, except where it
 * says otherwise.
 */
final class LifeCycle implements Barrier.Listener, FencedGate.Node {
  private static final Logger LOG = LoggerFactory.getLogger(LifeCycle.class);
  private static final Duration TICK = Duration.ofMillis(50);

  /** A copy on a crowded node rests once it has had nothing to do for this long. */
  private static final long RESTS_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration RESTING_TICK = Duration.ofMillis(500);
  private static final Duration WHILE_KEPT_OUT = Duration.ofSeconds(1);

  /**
   * Sent when rejoining. It matches no incarnation, so the request can never replace another
   * process.
   */
  private static final long NO_INCARNATION = -1;

  final Wiring parts;

  /** Null unless the node has no rows of its own, and only hosts other stores. */
  final @Nullable Host host;

  final CompletableFuture<Long> authorityTime = new CompletableFuture<>();
  private final Identity identity;
  private final Settings settings;
  private final Environment env;
  private final @Nullable Custody custody;
  private final DiskIdentity disk;
  private NodeWork work;
  private volatile @Nullable Maintenance maintenance;
  private volatile @Nullable String misconfiguration;
  private long incarnation;
  private Standing standing = Standing.CURRENT;
  private boolean opened;
  private long busyAt;
  private long ticks;
  private boolean ticking;
  private boolean resting;
  private volatile Condition condition = Condition.STARTING;
  private volatile Status status = new Status(Condition.STARTING, 0, 0, 0, 0);

  LifeCycle(Identity identity, Settings settings, Environment env, Participant.Storage storage) {
    this.identity = identity;
    this.settings = settings;
    this.env = env;
    custody = storage.custody();
    disk = storage.disk();
    parts = new Wiring(identity, settings, env, storage, this);
    host = storage.engine() instanceof NoRows ? new Host(parts, env) : null;
    work = host == null ? NodeWork.NONE : host.new Work();
  }

  /** Any thread may call. */
  Status status() {
    return status;
  }

  /** Empty until the node has its incarnation. Any thread may call. */
  Optional<Maintenance> maintenance() {
    return Optional.ofNullable(maintenance);
  }

  /** Any thread may call. */
  @Nullable String misconfiguration() {
    return misconfiguration;
  }

  void open() {
    opened = true;
    parts.tools.counts().opened();
    advance();
  }

  /**
   * Stops the saga, and runs {@code then} once its counts and the backups are reported, or at once
   * if they cannot be.
   */
  void stopSweeping(Runnable then) {
    if (!canReport()) {
      then.run();
    } else {
      CompletableFuture<Void> backups = reportBackups();
      work.stop(() -> backups.thenRun(then));
    }
  }

  /** Completes once the authority has today's list of backups, or it cannot be given. */
  CompletableFuture<Void> reportBackups() {
    return maintenance != null && canReport()
        ? maintenance.reportBackups().exceptionally(unlisted -> null)
        : CompletableFuture.completedFuture(null);
  }

  private boolean canReport() {
    return inGoodStanding() && !parts.contact.lost();
  }

  void begin() {
    parts.spool.ship();
    tick();
  }

  void takeOver() {
    parts.loop.checkOnLoop();
    parts.follower.stop();
    parts.contact.reset();
    // The progress is read afterwards, when no earlier incarnation can add to it.
    parts.ownership.take(this::start);
  }

  private void start() {
    parts
        .tools
        .engineWorker()
        .call(
            this::startRequest,
            this::incarnate,
            error -> {
              throw new IllegalStateException("Cannot read the store's progress", error);
            });
  }

  /** Builds the request, which says how far the node has swept and purged. It reads the disk. */
  private StartRequest startRequest() throws IOException {
    return introduction()
        .setLeaseMs(parts.lease.lengthMs())
        .setSealed(true)
        .setProgress(parts.tools.engine().progress().toMessage())
        .setPurged((custody == null ? Positions.NONE : custody.purger().purged()).toMessage())
        .build();
  }

  private void incarnate(StartRequest request) {
    parts.calls.call(
        member -> env.link().start(member, request),
        reply -> {
          switch (reply.getStanding()) {
            case CURRENT -> {
              authorityTime.complete(reply.getNowMs());
              if (onlyItsDataShowsOldDisks(request, reply)) {
                askAgainAs(Standing.ROLLED_BACK, request);
                return;
              }
              Positions own =
                  reply.getForeignProgress()
                      ? Positions.NONE
                      : Positions.from(request.getProgress());
              Reminders reminders = new Reminders(parts.tools);
              parts.ownership.inherit(
                  reply,
                  () -> reminders.rewound(own, reply, back -> survey(own.minus(back), reply)));
            }
            case SUPERSEDED ->
                parts.ownership.ifStillHeld(
                    reply,
                    () ->
                        incarnate(request.toBuilder().setReplaces(reply.getIncarnation()).build()));
            case MISCONFIGURED -> misconfigured(reply);
            case ROLLED_BACK -> askAgainAs(Standing.ROLLED_BACK, request);
            default -> askAgainAs(Standing.UNREGISTERED, request);
          }
        });
  }

  private void askAgainAs(Standing meanwhile, StartRequest request) {
    standing = meanwhile;
    parts.loop.schedule(WHILE_KEPT_OUT, () -> incarnate(request));
  }

  /**
   * Whether the data has seen fences that both the authority and this node's fence log have lost.
   * One may be a reopening, whose rows a sweep would take. After any recovery, such data may just
   * be from a history that was given up, and must be swept.
   */
  private boolean onlyItsDataShowsOldDisks(StartRequest request, StartReply reply) {
    return identity.store().kind() != StoreKind.EXTERNAL
        && reply.getEra() == 0
        && reply.getForeignProgress()
        && !HistoryTag.fits(Positions.from(request.getProgress()), parts.fences, 0);
  }

  private void misconfigured(StartReply reply) {
    misconfiguration =
        String.format(
            Locale.ROOT,
            ("Its configuration gives %s %d shards, but the authority's registry has %d."
                + " Correct the node's configuration and restart it"),
            identity.store().name(),
            identity.store().shards(),
            reply.getShards());
    LOG.error("{} is refused. {}", identity.node(), misconfiguration);
    stand(Standing.MISCONFIGURED);
  }

  /**
   * Checks whether a new store is empty, which spares it a sweep for every past erasure. A mirrored
   * engine is not checked, because its clients can add rows without passing this gate.
   */
  private void survey(Positions own, StartReply record) {
    if (custody == null
        || parts.mirror != null
        || !ProgressMark.withoutAny(own).isEmpty()
        || record.getHead().getPosition() <= Saga.BACKLOG_BATCH) {
      resume(own, record, false);
      return;
    }
    RowScan scan = custody.scan();
    parts
        .tools
        .engineWorker()
        .call(
            () -> EmptyStore.holdsNoRow(scan),
            empty -> resume(own, record, empty),
            error -> {
              LOG.warn("Cannot tell whether the store is empty: {}", error.toString());
              resume(own, record, false);
            });
  }

  private void resume(Positions own, StartReply record, boolean empty) {
    standing = Standing.CURRENT;
    incarnation = record.getIncarnation();
    Incarnation self = self(record);
    Receipts receipts = host == null ? resumeSaga(own, record, empty) : null;
    parts.divergence.judge(parts.fences.position(), record.getHead());
    if (parts.mirror != null) {
      parts.mirror.started(record.getHead());
    }
    parts.lease.begin(Duration.ofMillis(record.getEarlierLeaseMs()));
    parts.barrier.begin(self);
    // Whoever is given the log's mark reads the incarnation next, so the status must show it.
    publish();
    if (receipts != null) {
      parts.logMarks.begin(
          receipts, record.getCustody(), maintenance().orElseThrow()::onceFaultsAreReported);
      parts.ownership.history.begin(receipts);
    }
    parts.shard.begin(self, record);
    advance();
  }

  private Receipts resumeSaga(Positions own, StartReply record, boolean empty) {
    var setting =
        new CopySaga.Setting(
            identity,
            parts.tools,
            ReceiptRoute.direct(env.link(), parts.calls),
            Maintenance.Upkeep.of(custody),
            env.loops(),
            this::stand,
            this::advance);
    CopySaga copy = CopySaga.resume(parts, env, setting, own, record);
    copy.saga().limit(parts.barrier::orderedThrough);
    work = copy;
    maintenance = copy.maintenance();
    if (empty) {
      copy.saga().beganEmpty();
    }
    return copy.receipts();
  }

  /** Serves nothing until the saga has compared its progress with the recovered authority's. */
  private void rejoin() {
    stand(Standing.RECOVERED);
    StartRequest request = introduction().setReplaces(NO_INCARNATION).build();
    parts.calls.call(
        member -> env.link().start(member, request),
        record -> {
          standing = record.getStanding();
          if (standing == Standing.CURRENT) {
            incarnation = record.getIncarnation();
            work.rejoin(record, self(record));
            parts.divergence.judge(parts.fences.position(), record.getHead());
            parts.barrier.rejoin(self(record));
            parts.logMarks.rejoin();
            parts.ownership.history.repeat();
            parts.shard.begin(self(record), record);
          } else if (standing == Standing.MISCONFIGURED) {
            misconfigured(record);
          }
          advance();
        });
  }

  private StartRequest.Builder introduction() {
    StartRequest.Builder request = StartRequest.newBuilder();
    parts.shard.known().getStatesList().stream()
        .findFirst()
        .filter(ShardState::getMoved)
        .ifPresent(request::setRemembered);
    return request
        .setClusterId(identity.clusterId())
        .setNode(identity.node())
        .setShards(identity.heldModulus())
        .setShard(identity.shard())
        .setDiskId(disk.id())
        .setWipedDiskId(disk.wipedId())
        .setKeepsWriteOff(true)
        .setBootId(parts.bootId);
  }

  private Incarnation self(StartReply record) {
    return CopySaga.incarnation(identity, record);
  }

  private void stand(Standing now) {
    if (now != Standing.CURRENT) {
      standing = now;
      parts.barrier.end();
    }
    advance();
  }

  private void scheduleTick() {
    long number = ++ticks;
    parts.loop.onNextBeat(
        resting ? RESTING_TICK : TICK,
        () -> {
          if (number == ticks) {
            tick();
          }
        });
  }

  /** For a round that someone waits for, which a tick must repeat if it is lost. */
  private void stopResting() {
    busyAt = parts.loop.nanos();
    if (resting) {
      resting = false;
      scheduleTick();
    }
  }

  private void tick() {
    resting = mayRest();
    scheduleTick();
    ticking = true;
    parts.barrier.tick(resting);
    ticking = false;
    parts.divergence.tick();
    advance();
    parts.gate.expireTimedOut();
    if (inGoodStanding()) {
      work.survey();
    }
    work.tick(condition == Condition.SERVING, parts.barrier.directives());
    publish();
  }

  /** Requests, notices and answers are handled as they come. Only ticks and heartbeats thin out. */
  private boolean mayRest() {
    if (condition != Condition.SERVING || !parts.barrier.isIdle()) {
      busyAt = parts.loop.nanos();
    }
    return parts.loop.nanos() - busyAt >= RESTS_AFTER_NANOS && parts.crowded.getAsBoolean();
  }

  private void advance() {
    parts.loop.checkOnLoop();
    parts.contact.update(parts.barrier.passed());
    parts.orders.heard(parts.barrier.directives());
    Condition now = assess();
    if (now != condition) {
      condition = now;
      publish();
      if (now == Condition.SERVING || now == Condition.STARTING || now == Condition.QUARANTINED) {
        LOG.info("{} is {}", name(), now);
      } else {
        LOG.error("{} is {}, and refuses every request", name(), now);
      }
    }

    work.beforeAdmitting(condition == Condition.SERVING);
    parts.gate.release();
    if (parts.mirror != null && parts.ownership.taken()) {
      parts.mirror.advance(condition);
    }
    if (parts.barrier.passed() > 0 && inGoodStanding() && !awaitsItsRows()) {
      work.sweep(parts.barrier.directives());
    }
  }

  /** A copy that is moving in confirms nothing yet, or its seed could land behind its sweep. */
  private boolean awaitsItsRows() {
    return !opened
        && ShardMaps.arriving(parts.shard.state())
            .filter(place -> place.getNode().equals(identity.node()))
            .isPresent();
  }

  private String name() {
    return identity.node() + (identity.atHome() ? "" : "'s copy of shard " + identity.shard());
  }

  private boolean inGoodStanding() {
    return standing == Standing.CURRENT && !parts.divergence.diverged();
  }

  private Condition assess() {
    if (standing != Standing.CURRENT) {
      return switch (standing) {
        case SUPERSEDED -> Condition.SUPERSEDED;
        case RECOVERED -> Condition.STARTING;
        case ROLLED_BACK -> Condition.DIVERGED;
        case MISCONFIGURED -> Condition.MISCONFIGURED;
        default -> Condition.UNREGISTERED;
      };
    }
    if (parts.divergence.diverged() || (parts.mirror != null && parts.mirror.diverged())) {
      return Condition.DIVERGED;
    }
    Condition allowed = work.allows();
    boolean ready = opened && parts.barrier.passed() > 0;
    return allowed == Condition.SERVING && !ready ? Condition.STARTING : allowed;
  }

  private void publish() {
    status =
        new Status(
            condition, incarnation, parts.fences.position(), work.backlog(), work.exceptions());
  }

  @Override
  public int sending() {
    if (!ticking) {
      stopResting();
    }
    return parts.gate.roundStarting();
  }

  @Override
  public void fetched(List<Fence> fresh) {
    work.fetched(fresh);
    parts.shard.fetched();
  }

  @Override
  public void heard(ShardState shard) {
    parts.shard.heard(shard);
  }

  @Override
  public long shardVersion() {
    return parts.shard.state().getVersion();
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
  public void turnedAway(Standing now) {
    stand(now);
  }

  @Override
  public Condition condition() {
    return condition;
  }

  @Override
  public boolean spoolFull() {
    return parts.spool.bytes() >= settings.spoolBytes();
  }

  @Override
  public Barrier barrier() {
    return parts.barrier;
  }

  @Override
  public GateMemory memory() {
    NodeParts node = env.node();
    return node == null ? new GateMemory(Long.MAX_VALUE) : node.memory();
  }

  @Override
  public HeldLease lease() {
    return parts.lease;
  }
}
