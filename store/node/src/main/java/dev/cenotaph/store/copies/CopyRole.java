package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Echo;
import dev.cenotaph.store.v1.Stance;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One of a shard's several copies, as follower, candidate and primary by turns. It keeps the latest
 * epoch that it has heard of, and takes no part in earlier ones, which is all that a seal is. A
 * seal needs no disk, because a copy that starts learns the epoch from the authority. In case that
 * is on old disks, the copy also counts the epochs in which it has logged anything. Control loop
 * only, except where it says otherwise.
 */
final class CopyRole implements Election.Owner {
  static final Duration TICK = Duration.ofMillis(50);

  /** On a crowded node, while the shard is sound. A primary then beats at each tick. */
  private static final Duration RESTING_TICK = TICK.multipliedBy(3);

  /** How long a new shard waits for its first copy, so that the nodes share the primaries. */
  private static final Duration FIRST_COPY_PATIENCE = Duration.ofSeconds(30);

  /**
   * A copy whose data is behind or quarantined, or whose disk is written off, lets the others try
   * first.
   */
  private static final Duration RELUCTANCE = Duration.ofMillis(500);

  private static final Duration NEAR_AUTHORITY = Duration.ofMillis(250);
  private static final long HAND_OVER_LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a role is made of. The log is null if it is lost, and the copy can then only seed. */
  record Context(
      Messenger peers,
      @Nullable WriteLog log,
      CopyLoops loops,
      ShardChannel authority,
      LogApplier.Target target,
      Tombstones tombstones,
      CommitMarks marks) {}

  private final Messenger peers;
  private final Loop loop;
  private final ShardChannel authority;
  private final CopyHost host;
  private final PrimaryWatch watch;
  private final Election election;
  private final CommitMarks marks;
  private final @Nullable LogKeeper keeper;

  /** The latest epoch that an earlier process of this copy entered. */
  private final long enteredBefore;

  private volatile ShardState state;
  private volatile long epoch;
  private volatile @Nullable LeaderTerm term;
  private volatile boolean stopped;
  private volatile CompletableFuture<Void> takeover = CompletableFuture.completedFuture(null);
  private boolean leaving;

  /** The last epoch in which the shard is known to have had a primary. */
  private long ledEpoch;

  private long handedOverIn = -1;
  private long handedOverAtNanos;
  private long tickDueNanos;
  private long ticks;
  private boolean resting;

  CopyRole(Context context, ShardState first) {
    peers = context.peers();
    loop = context.loops().control();
    authority = context.authority();
    authority.remember(peers.self());
    host = context.target().host();
    marks = context.marks();
    state = first;
    noteCompany();
    WriteLog log = context.log();
    enteredBefore = Math.max(marks.epochAtStart(), log == null ? 0 : log.epochNumber());
    epoch = Math.max(first.getEpoch(), enteredBefore);
    ledEpoch = epoch;
    watch = new PrimaryWatch(loop::nanos);
    election = new Election(loop, peers, this);
    keeper = log == null ? null : new LogKeeper(log, context, this::epoch, this::resign);
    watch.awaitAnother(patienceAtStart());
    tickDueNanos = loop.nanos() + TICK.toNanos();
    loop.execute(() -> tick(0));
  }

  private Duration patienceAtStart() {
    String self = peers.self().getNode();
    if (isNewChild()) {
      return state.getCut().getPrimary().equals(self) ? Duration.ZERO : PrimaryWatch.SILENCE;
    }
    if (state.getInSyncCount() == 0) {
      return state.getCopies(0).getNode().equals(self) ? Duration.ZERO : FIRST_COPY_PATIENCE;
    }
    return state.getInSync(0).getNode().equals(self) ? Duration.ZERO : PrimaryWatch.SILENCE;
  }

  /** Whether a split has made the shard, and it has never had a primary. No copy is then behind. */
  private boolean isNewChild() {
    return state.getInSyncCount() == 0 && state.hasCut();
  }

  /** The term in which this copy takes requests, or null. Any thread may call. */
  @Nullable LeaderTerm serving() {
    LeaderTerm now = term;
    return now != null && now.isServing() ? now : null;
  }

  /** Completes once this copy serves, or is not trying to. Any thread may call. */
  CompletableFuture<Void> takeoverEnded() {
    return takeover.copy();
  }

  @Override
  public void reviewTakeover() {
    boolean underWay = !stopped && serving() == null && (term != null || election.underWay());
    if (!underWay) {
      takeover.complete(null);
    } else if (takeover.isDone()) {
      takeover = new CompletableFuture<>();
    }
  }

  /** The node that leads, as far as this copy can tell. Any thread may call. */
  @Nullable String primary() {
    return term != null ? peers.self().getNode() : watch.primary();
  }

  /** Why no copy can take over, or null. Any thread may call. */
  @Nullable String gap() {
    return election.gap();
  }

  /** See {@link LogKeeper#tailApplied}. Any thread may call. */
  BooleanSupplier tailApplied() {
    if (keeper == null || serving() != null) {
      return () -> true;
    }
    BooleanSupplier applied = keeper.tailApplied();
    return () -> serving() != null || applied.getAsBoolean();
  }

  Election election() {
    return election;
  }

  @Override
  public ShardState state() {
    return state;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public Stance stance() {
    Stance.Builder stance = keeper == null ? marks.addTo(Stance.newBuilder()) : keeper.stance();
    return stance.setHearsPrimary(primary() != null).setLostEnd(host.lostEnd()).build();
  }

  @Override
  public CompletableFuture<Stance> settledStance() {
    return keeper == null ? CompletableFuture.completedFuture(stance()) : keeper.settledStance();
  }

  @Override
  public CompletableFuture<Void> change(ShardChange.Builder change) {
    return authority
        .change(change.setVersion(state.getVersion()).build())
        .thenAcceptAsync(this::heard, loop);
  }

  void heard(ShardState newer) {
    if (stopped || newer.getVersion() <= state.getVersion()) {
      return;
    }
    state = newer;
    noteCompany();
    raise(newer.getEpoch());
    if (newer.getEpoch() == epoch && !newer.getPrimary().isEmpty()) {
      ledEpoch = epoch;
      watch.claimsFailed(0);
    }
    if (term != null) {
      term.heard();
    }
  }

  private void noteCompany() {
    if (!peers.isOnly(state.getInSyncList())) {
      marks.needed();
    }
  }

  /** Whether it is stopping, or its shard has moved away. */
  private boolean standsAside() {
    return leaving || !ShardMaps.holds(state, peers.self().getNode());
  }

  /** The term ends first, so that whoever sees the new epoch finds the log free. */
  private void raise(long later) {
    if (later > epoch) {
      resign();
      epoch = later;
      stopResting();
      watch.claimsFailed(later - ledEpoch - 1);
      watch.awaitClaimant();
    }
  }

  @Override
  public void won(Election.Win win) {
    if (keeper != null && !keeper.isDamaged() && !stopped && win.epoch() > enteredBefore) {
      term = new LeaderTerm(win, keeper, this, this::resign);
    }
  }

  private void resign() {
    LeaderTerm ended = term;
    if (ended != null) {
      term = null;
      ended.end();
      watch.awaitAnother(Duration.ZERO);
    }
  }

  private void scheduleTick(Duration period) {
    long number = ++ticks;
    tickDueNanos = loop.nanos() + period.toNanos();
    loop.onNextBeat(period, () -> tick(number));
  }

  private boolean mayRest() {
    return host.isCrowded()
        && !election.underWay()
        && (term == null ? watch.isFresh() : term.isCalm());
  }

  /** For when there may be an election to run, whose steps are repeated at each tick. */
  private void stopResting() {
    if (resting) {
      resting = false;
      scheduleTick(TICK);
    }
  }

  private void tick(long number) {
    if (stopped || number != ticks) {
      return;
    }
    long lateNanos = loop.nanos() - tickDueNanos;
    boolean rested = resting;
    resting = mayRest();
    scheduleTick(resting ? RESTING_TICK : TICK);
    long stalledNanos = lateNanos > TICK.toNanos() ? lateNanos : 0;
    watch.excuse(stalledNanos);
    if (host.lostEnd() > 0) {
      resign();
    }
    if (term != null && term.hasEnteredEpoch()) {
      term.tick(stalledNanos, rested || resting);
    } else if (term != null) {
      election.repeatSeals();
    }
    election.tick();
    seekPrimary();
    reviewTakeover();
    if (term == null && watch.primary() != null && watch.untilSilent().compareTo(TICK) < 0) {
      loop.schedule(watch.untilSilent(), this::seekPrimary);
    }
    if (isObsolete()) {
      host.wipe();
    }
  }

  /**
   * A disk that is written off may hold the last copy of a write until the shard does without it.
   */
  private boolean isObsolete() {
    String self = peers.self().getNode();
    return Messenger.isWrittenOff(state, self)
        && !state.getPrimary().isEmpty()
        && state.getInSyncList().stream().noneMatch(member -> member.getNode().equals(self));
  }

  private void seekPrimary() {
    if (stopped || standsAside() || isDamaged() || term != null) {
      return;
    }
    if (handedOverIn == epoch
        && host.lostEnd() == 0
        && loop.nanos() - handedOverAtNanos < HAND_OVER_LASTS_NANOS) {
      election.claim();
    } else if (watch.primary() != null) {
      election.rest();
    } else if (!election.underWay() && watch.leaderlessFor(Duration.ZERO)) {
      election.canvass();
      consider();
    }
  }

  private void consider() {
    boolean eager =
        keeper != null
            && (keeper.isReady() || isNewChild())
            && !host.isQuarantined()
            && !Messenger.isWrittenOff(state, peers.self().getNode());
    if (!standsAside() && term == null && watch.leaderlessFor(eager ? Duration.ZERO : RELUCTANCE)) {
      election.consider();
    }
  }

  private boolean isDamaged() {
    return keeper != null && keeper.isDamaged();
  }

  /** Any thread may call. Frames and their answers are dealt with on the caller's. */
  void receive(CopyMessage message) {
    if (stopped) {
      return;
    }
    if (message.getEpoch() > epoch) {
      loop.execute(
          () -> {
            raise(message.getEpoch());
            receive(message);
          });
      return;
    }
    switch (message.getKindCase()) {
      case GREETING, DELIVERY, HEARTBEAT -> fromPrimary(message);
      case PROGRESS, ECHO, LOST_STREAM -> {
        LeaderTerm now = term;
        if (now != null) {
          now.receive(message);
        }
      }
      default -> loop.execute(() -> aboutElection(message));
    }
  }

  private void fromPrimary(CopyMessage message) {
    String node = message.getFrom().getNode();
    if (message.getEpoch() < epoch) {
      if (message.hasHeartbeat()) {
        // The answer's epoch tells it that it has been replaced.
        peers.send(node, epoch, CopyMessage.newBuilder());
      }
      return;
    }
    watch.heard(node);
    if (message.hasHeartbeat()) {
      var echo =
          Echo.newBuilder()
              .setRound(message.getHeartbeat().getRound())
              .setReachesAuthority(authority.authoritySilence().compareTo(NEAR_AUTHORITY) < 0);
      peers.reply(message, CopyMessage.newBuilder().setEcho(echo));
    }
    if (message.getHeartbeat().getEchoOnly()) {
      return;
    }
    if (keeper != null && !keeper.isDamaged()) {
      keeper.offer(message);
    } else {
      LogReceiver.withoutLog(message, peers, host);
    }
  }

  private void aboutElection(CopyMessage message) {
    CopyProcess from = message.getFrom();
    boolean current = message.getEpoch() == epoch;
    if (stopped || isDamaged()) {
      return;
    }
    switch (message.getKindCase()) {
      case CANVASS -> {
        if (current) {
          watch.gone(from.getNode());
        }
        election.heard(from, message.getCanvass());
        peers.send(from.getNode(), epoch, CopyMessage.newBuilder().setStance(stance()));
        consider();
      }
      case STANCE -> {
        election.heard(from, message.getStance());
        consider();
      }
      case SEAL -> {
        if (current) {
          watch.heard(from.getNode());
          settledStance().thenAccept(own -> answerSeal(message, own));
        }
      }
      case SEALED -> election.sealed(from, message.getEpoch(), message.getSealed());
      case HAND_OVER -> {
        if (current) {
          handedOverIn = epoch;
          handedOverAtNanos = loop.nanos();
          seekPrimary();
        }
      }
      default -> {}
    }
  }

  /** In a later epoch the log may have been cut back, and would say nothing of this one. */
  private void answerSeal(CopyMessage seal, Stance own) {
    if (seal.getEpoch() == epoch) {
      peers.reply(seal, CopyMessage.newBuilder().setSealed(own));
    }
  }

  void disconnected(String node) {
    if (term != null) {
      term.disconnected(node);
    } else if (!stopped && node.equals(watch.primary())) {
      watch.gone(node);
      stopResting();
      seekPrimary();
    }
  }

  /** Completes once another copy has taken over, or none does so soon. It claims nothing again. */
  CompletableFuture<Void> leave() {
    leaving = true;
    return term == null
        ? marks.flush(loop)
        : term.stepDown().thenComposeAsync(left -> marks.flush(loop), loop);
  }

  void stop() {
    stopped = true;
    resign();
    reviewTakeover();
    if (keeper != null) {
      keeper.stop();
    }
  }
}
