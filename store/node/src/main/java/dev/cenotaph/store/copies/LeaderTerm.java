package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.v1.CopyMessage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a copy that has won an epoch to serving, and keeps it there: it starts the epoch in the
 * log, has the authority accept each set that the {@link Leader} wants, and applies the log before
 * the first request. Control loop only, except where it says otherwise.
 */
final class LeaderTerm {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

  /** Followers that hear a primary do not replace it, so one that cannot hear them must give up. */
  private static final long ALONE_NANOS = Duration.ofMillis(1200).toNanos();

  private static final Duration SETTLE_POLL = Duration.ofMillis(2);
  private static final Duration STEP_DOWN_PATIENCE = Duration.ofSeconds(1);
  private static final long LEVEL_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int CALM_TICKS = 20;
  private static final int RESTING_TICKS_PER_PROGRESS = 13;

  private final long epoch;
  private final LogKeeper keeper;
  private final Election.Owner copy;
  private final Runnable resign;
  private final Messenger peers;
  private final Loop loop;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile @Nullable Leader leader;
  private volatile boolean serving;
  private volatile FollowersRoom room = FollowersRoom.NO_FOLLOWER;
  private @Nullable Fitness fitness;
  private Fitness.@Nullable HandOver lastHandOver;
  private boolean applying;
  private boolean steppingDown;
  private long ticks;
  private long calmTicks;
  private long calmAtOffset;

  LeaderTerm(Election.Win win, LogKeeper keeper, Election.Owner copy, Runnable resign) {
    epoch = win.epoch();
    this.keeper = keeper;
    this.copy = copy;
    this.resign = resign;
    peers = keeper.context.peers();
    loop = keeper.context.loops().control();
    keeper.context.loops().log().writer().execute(() -> enterEpoch(win));
  }

  /** On the log's loop, where a later epoch's primary may already have been at work. */
  private void enterEpoch(Election.Win win) {
    if (copy.epoch() == epoch) {
      CopyRole.Context context = keeper.context;
      var made = new Leader(peers, win, keeper.log, context.target().sink(), context.loops());
      loop.execute(() -> lead(made));
    }
  }

  private void lead(Leader made) {
    if (ended.isDone()) {
      made.resign();
      return;
    }
    leader = made;
    fitness = new Fitness(made, keeper.log, keeper.context);
    heard();
  }

  /** Whether the epoch is in the log, from when on the followers get heartbeats. */
  boolean hasEnteredEpoch() {
    return leader != null;
  }

  /** Any thread may call. */
  boolean isServing() {
    return serving;
  }

  /** Any thread may call, once it has served. */
  GroupCommit writer() {
    return Objects.requireNonNull(leader).writer();
  }

  /** Any thread may call, once it has served. */
  CompletableFuture<Void> confirm() {
    return Objects.requireNonNull(leader).confirm();
  }

  /** Any thread may call. */
  FollowersRoom room() {
    return room;
  }

  /** Takes a follower's message. Any thread may call. */
  void receive(CopyMessage message) {
    Leader now = leader;
    if (now != null && message.getEpoch() == epoch && now.receive(message)) {
      loop.execute(() -> review(now));
    }
  }

  /** Says that the shard's state has changed, within this epoch. */
  void heard() {
    if (leader != null) {
      leader.heard(copy.state(), false);
    }
  }

  void disconnected(String node) {
    if (leader != null) {
      leader.disconnected(node);
      review(leader);
    }
  }

  /** Whether the shard has been sound and has had no write for a second. Ask at each tick. */
  boolean isCalm() {
    if (leader == null || !isLevel(leader)) {
      calmTicks = 0;
    }
    return calmTicks >= CALM_TICKS;
  }

  /** Whether every other copy has the whole log, and could take over at once. */
  private boolean isLevel(Leader now) {
    long end = keeper.log.durableOffset();
    long nanos = loop.nanos();
    for (String node : peers.others(copy.state())) {
      if (now.successor(copy.state(), to -> to.hasSynced(node, end) && to.isAtEase(nanos))
          == null) {
        return false;
      }
    }
    return true;
  }

  /**
   * @param resting whether the ticks are further apart. Most heartbeats then ask only for an echo,
   *     which wakes no thread of the follower's own
   */
  void tick(long stalledNanos, boolean resting) {
    Leader now = leader;
    if (now == null) {
      return;
    }
    now.excuse(stalledNanos);
    if (now.aloneNanos() > ALONE_NANOS) {
      LOG.warn("No follower of shard {} answers, so this copy stops leading it", peers.shard());
      resign.run();
      return;
    }
    if (resting) {
      now.beat(calmTicks >= CALM_TICKS && ticks++ % RESTING_TICKS_PER_PROGRESS != 0);
    } else if (ticks++ % 2 == 1) {
      now.beat(false);
    }
    now.passReads();
    room = now.followersRoom();
    review(now);
    noteCommitted();
    // It leads on until it is sealed, since the follower may be no better off.
    Fitness.HandOver handOver = Objects.requireNonNull(fitness).judge(copy.state());
    long end = keeper.log.committedOffset();
    boolean calm = serving && !steppingDown && end == calmAtOffset && isWell();
    calmTicks = calm && handOver == null ? calmTicks + 1 : 0;
    calmAtOffset = end;
    if (handOver != null) {
      handOver(handOver);
    } else if (serving && !steppingDown) {
      stepDownIfAsked(now);
    }
  }

  /** The {@link Fitness} counts the ticks of these faults, so they must then come at their pace. */
  private boolean isWell() {
    CopyHost host = keeper.context.target().host();
    return keeper.context.authority().authoritySilence().compareTo(CopyRole.TICK) < 0
        && !host.isStuck()
        && !host.isQuarantined();
  }

  /**
   * Nothing is wrong with this copy, so it first lets its writes end. Then no client is left in
   * doubt, and no other log is longer than that of the copy that is meant to lead.
   */
  private void stepDownIfAsked(Leader now) {
    Fitness.HandOver asked = Objects.requireNonNull(fitness).asked(copy.state());
    if (asked != null) {
      steppingDown = true;
      now.writer().close();
      handOverOnceLevel(now, asked, loop.nanos() + LEVEL_PATIENCE_NANOS);
      loop.schedule(STEP_DOWN_PATIENCE, this::resignUnlessEnded);
    }
  }

  private void handOverOnceLevel(Leader now, Fitness.HandOver asked, long untilNanos) {
    long end = keeper.log.durableOffset();
    boolean level =
        now.writer().isSettled()
            && now.successor(copy.state(), follower -> follower.hasSynced(asked.to(), end)) != null;
    if (ended.isDone()) {
      return;
    }
    if (level || loop.nanos() - untilNanos >= 0) {
      handOver(asked);
    } else {
      loop.schedule(SETTLE_POLL, () -> handOverOnceLevel(now, asked, untilNanos));
    }
  }

  /** A closed writer takes no write again, so the copy must win a new epoch to go on. */
  private void resignUnlessEnded() {
    if (!ended.isDone()) {
      resign.run();
    }
  }

  /** A primary that has been alone in the set since its start keeps the record by itself. */
  private void noteCommitted() {
    if (serving && keeper.context.marks().areNeeded()) {
      keeper.context.marks().note(keeper.log, loop.nanos());
    }
  }

  private void review(Leader now) {
    List<CopyProcess> set = ended.isDone() ? null : now.propose(copy.state());
    if (set != null) {
      var members = ShardChange.InSyncSet.newBuilder().addAllMembers(set);
      copy.change(ShardChange.newBuilder().setInSync(members)).thenRun(() -> decided(now));
    }
  }

  private void decided(Leader now) {
    if (ended.isDone()) {
      return;
    }
    now.heard(copy.state(), true);
    LOG.info(
        "In epoch {}, shard {} has in sync {}",
        epoch,
        peers.shard(),
        copy.state().getInSyncList().stream().map(CopyProcess::getNode).toList());
    if (now.isActive() && !applying) {
      applying = true;
      LOG.info("Applying the last {} records", now.opening() - keeper.applier.applied());
      keeper.log.commit(now.opening());
      now.beat(false);
      keeper.applier.handOff(keeper.log.epochId()).thenRun(() -> loop.execute(this::serve));
    }
    review(now);
  }

  private void serve() {
    if (!ended.isDone()) {
      keeper.context.target().data().open();
      serving = true;
      copy.reviewTakeover();
      LOG.info("Leading shard {} from offset {}", peers.shard(), keeper.log.committedOffset());
    }
  }

  void giveWay(String why) {
    String successor = leader == null ? null : leader.successor(copy.state(), any -> true);
    if (successor != null) {
      handOver(new Fitness.HandOver(successor, why));
    }
  }

  private void handOver(Fitness.HandOver handOver) {
    if (!handOver.equals(lastHandOver)) {
      lastHandOver = handOver;
      LOG.info("Asking {} to lead shard {}, as {}", handOver.to(), peers.shard(), handOver.why());
    }
    Objects.requireNonNull(leader).favour(handOver.to());
    var message = CopyMessage.newBuilder().setHandOver(CopyMessage.Empty.getDefaultInstance());
    peers.send(handOver.to(), epoch, message);
  }

  /** Finishes the writes under way, and has a follower take over if one can. */
  CompletableFuture<Void> stepDown() {
    CompletableFuture<Void> done = ended.copy();
    loop.schedule(STEP_DOWN_PATIENCE, () -> done.complete(null));
    if (leader == null) {
      done.complete(null);
    } else {
      leader.writer().close();
      handOverOnceSettled(leader, done);
    }
    return done.thenRunAsync(this::noteCommitted, loop);
  }

  private void handOverOnceSettled(Leader now, CompletableFuture<Void> done) {
    if (done.isDone()) {
      return;
    }
    String successor = now.successor(copy.state(), any -> true);
    if (!now.writer().isSettled()) {
      loop.schedule(SETTLE_POLL, () -> handOverOnceSettled(now, done));
    } else if (successor == null) {
      done.complete(null);
    } else {
      handOver(new Fitness.HandOver(successor, "this node is stopping"));
    }
  }

  void end() {
    noteCommitted();
    serving = false;
    if (leader != null) {
      keeper.applier.resume(leader.resign());
      LOG.info("No longer leading shard {}, after epoch {}", peers.shard(), epoch);
    }
    ended.complete(null);
  }
}
