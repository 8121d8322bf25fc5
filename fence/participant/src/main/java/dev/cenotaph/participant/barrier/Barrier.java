package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.StampClock;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The quorum barrier, which keeps the node's copy of the fence log fresh. Gate loop only.
 *
 * <p>Barriers go out in numbered rounds, and a {@link Quorum} says when one has passed. Nothing
 * here depends on a clock for safety: time decides only when a round leaves ({@link BarrierTimer})
 * and who gets it ({@link BarrierRouter}).
 */
public final class Barrier {
  /** What a barrier tells its owner. */
  public interface Listener {
    /** The round is about to be sent, so it serves whatever has arrived. Returns how many. */
    int sending();

    /** A round has passed, or fences have arrived, or both. */
    void advanced();

    /** These have just been appended to the node's copy. */
    void fetched(List<Fence> fresh);

    /** A member has sent a state of the node's shard. */
    void heard(ShardState shard);

    /** The version of the newest such state. */
    long shardVersion();

    /** The node has been replaced, or its store retired. */
    void turnedAway(Standing standing);

    /** The authority has been recovered since this node last called Start. */
    void recovered();
  }

  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final Loop loop;
  private final AuthorityLink link;
  private final FenceLog fences;
  private final FetchTurn fetches;
  private final Runnable wake;
  private final HeldLease lease;
  private final Listener listener;
  private final Quorum quorum;
  private final BarrierTimer timer;

  private final MarkCarrier marks;
  private BarrierRouter router;

  private long membersVersion;
  private @Nullable Incarnation incarnation;
  private Directives directives = Directives.getDefaultInstance();

  /** The longest log of a member that has answered this copy, and so sent it the orders too. */
  private long ordersThrough;

  private long sent;
  private long passed;

  /** When the wait for a round began, or {@link #NOT_WAITING}. */
  private volatile long waitingSince = NOT_WAITING;

  /**
   * The first round since the authority was last recovered, or its member list changed. Earlier
   * answers are ignored.
   */
  private long eraRound;

  /** The last round in which a member said that the authority is on old disks. */
  private long rolledBackIn;

  private boolean followsMajority;

  public Barrier(
      Loop loop,
      AuthorityLink link,
      FenceLog fences,
      FetchTurn fetches,
      BarrierPacer pacer,
      HeldLease lease,
      Listener listener) {
    this.loop = loop;
    this.link = link;
    this.fences = fences;
    this.fetches = fetches;
    wake = () -> loop.execute(this::request);
    this.lease = lease;
    this.listener = listener;
    quorum = new Quorum(fences, link.members());
    timer = new BarrierTimer(loop, pacer, this::sendIfDue);
    marks = new MarkCarrier(loop, this, lease);
    chooseRoutes();
  }

  private void chooseRoutes() {
    membersVersion = link.membersVersion();

    router = new BarrierRouter(loop, new MemberRoute(link, quorum, fetches, wake));
  }

  public void begin(Incarnation from) {
    loop.checkOnLoop();
    incarnation = from;
    link.listen((reply, member) -> loop.execute(() -> receive(member, reply)));
    request();
  }

  /** Resumes after {@link #end}, once the node has rejoined a recovered authority. */
  public void rejoin(Incarnation from) {
    loop.checkOnLoop();
    incarnation = from;
    eraRound = nextRound();
    ordersThrough = 0;
    quorum.forgetOwed();
    marks.forgetAnswers();
    request();
  }

  public void end() {
    loop.checkOnLoop();
    incarnation = null;
  }

  /** The first round that can serve a request which has just arrived. */
  public long nextRound() {
    return sent + 1;
  }

  public long passed() {
    return passed;
  }

  /** Has each member's notice of a fence followed up until a majority has applied that fence. */
  public void followMajority() {
    followsMajority = true;
  }

  /** The fences that the node holds, and that every later barrier of any node will meet. */
  public long appliedByMajority() {
    return Math.min(quorum.appliedByMajority(), fences.position());
  }

  /** Only a node that {@linkplain #followMajority follows the majority} asks for clocks. */
  public StampClock stamps() {
    return quorum.stamps(appliedByMajority());
  }

  /** How long rounds have been out with none passing. Any thread may call. */
  public Duration waitingFor() {
    long since = waitingSince;
    return since == NOT_WAITING ? Duration.ZERO : Duration.ofNanos(loop.nanos() - since);
  }

  /** Whether the authority has said that it is on old disks, and has passed no round since. */
  boolean rolledBack() {
    return rolledBackIn > passed;
  }

  Quorum quorum() {
    return quorum;
  }

  /**
   * The newest operator directives that any member has sent. An idle copy hears of a change within
   * a heartbeat.
   */
  public Directives directives() {
    return directives;
  }

  /**
   * The fences that follow no order which {@link #directives} lacks. The node's other copies may
   * have fetched later ones.
   */
  public long orderedThrough() {
    return Math.min(ordersThrough, fences.position());
  }

  /** Any thread may call. */
  public MarkCarrier marks() {
    return marks;
  }

  int members() {
    return link.members();
  }

  /** Sends the next round as soon as the pacer allows. */
  public void request() {
    requestAt(loop.nanos());
  }

  /** As {@link #request}, but the round may wait until then for others to share it. */
  public void requestAt(long nanos) {
    loop.checkOnLoop();
    timer.want(nanos);
    sendIfDue();
  }

  /** Whether it waits for nothing, and has no lease to renew. */
  public boolean isIdle() {
    return passed == sent && lease.longestMs() == 0 && !marks.commits().needsRound();
  }

  /**
   * Replaces lost messages, and looks for fences whose notice was lost.
   *
   * @param resting whether it may look less often
   */
  public void tick(boolean resting) {
    loop.checkOnLoop();
    if (router.needsRoundToAll(passed < sent, resting)) {
      requestOfAll();
    }
    marks.tick();
  }

  /**
   * Counts afresh if the link has a new member list. Answers from before may come from members of
   * several lists, which make no majority of any one.
   */
  private void regroup() {
    if (membersVersion != link.membersVersion()) {
      eraRound = nextRound();
      quorum.regroup(link.members());

      marks.forgetAnswers();
      chooseRoutes();
      timer.want(loop.nanos());
    }
  }

  void requestOfAll() {
    router.sendNextToAll();
    request();
  }

  private void sendIfDue() {
    regroup();
    boolean mayHedge = passed < sent && router.canHedge(sent);
    if (incarnation == null || !(timer.wanted() || mayHedge)) {
      timer.rest();
      return;
    }
    boolean isHedge = mayHedge && (!timer.wanted() || router.hedgeAt() - timer.dueAt() < 0);
    long dueAt = isHedge ? router.hedgeAt() : timer.dueAt();
    if (dueAt - loop.nanos() <= 0) {
      send(incarnation, isHedge);
    } else {
      timer.wakeAt(dueAt);
    }
  }

  /** Takes the fences that the node's other copies have fetched. */
  private void catchUp() {
    List<Fence> fresh = fences.catchUp();
    if (!fresh.isEmpty()) {
      listener.fetched(fresh);
      if (lease.longestMs() > 0) {
        router.sendNextToAll();
      }
    }
  }

  private void send(Incarnation from, boolean isHedge) {
    catchUp();
    timer.sending(listener.sending());
    if (passed == sent) {
      waitingSince = loop.nanos();
    }
    sent++;
    BarrierRequest.Builder request =
        BarrierRequest.newBuilder()
            .setRound(sent)
            .setFrom(from)
            .setPosition(fences.position())
            .setDirectivesVersion(directives.getVersion())
            .setMembersVersion(membersVersion)
            .setShardVersion(listener.shardVersion())
            .setWantsClock(followsMajority)
            .setMaxFences(MemberRoute.FEW_FENCES);

    if (marks.board(request)) {
      router.sendNextToAll();
    }
    lease.sending(request);
    router.send(request.build(), isHedge);
    // This sets the timer for the round's hedge.
    sendIfDue();
  }

  private void receive(int number, BarrierReply reply) {
    loop.checkOnLoop();
    if (incarnation == null) {
      return;
    }
    if (reply.getRound() == 0) {
      // This answers no round. It is a notice that the member has something new.
      long known = followsMajority ? appliedByMajority() : orderedThrough();
      if (reply.getApplied() > known || reply.getShardsChanged()) {
        requestOfAll();
      }
      if (reply.hasSynced()) {
        receiveSynced(number, reply.getSynced());
      }
      return;
    }
    if (membersVersion != link.membersVersion()) {
      sendIfDue();
    }
    if (reply.getRound() < eraRound) {
      return;
    }

    if (reply.hasMembers()) {
      link.follow(reply.getMembers());
      request();
      return;
    }
    switch (reply.getStanding()) {
      case CURRENT -> receiveCurrent(number, reply);
      case RECOVERED -> listener.recovered();
      case ROLLED_BACK -> {
        rolledBackIn = Math.max(rolledBackIn, reply.getRound());
        listener.advanced();
      }
      case SUPERSEDED, UNREGISTERED -> listener.turnedAway(reply.getStanding());
      default -> {}
    }
  }

  private void receiveSynced(int number, SyncedMark synced) {
    if (membersVersion == link.membersVersion() && synced.getRound() >= eraRound) {
      marks.heard(number, synced);
    }
  }

  private void receiveCurrent(int number, BarrierReply reply) {
    router.memberAnswered(number, reply.getRound());
    marks.heard(number, reply);

    long applied = followsMajority ? appliedByMajority() : 0;
    long held = fences.position();
    boolean agrees = absorb(fences, reply, listener::fetched);
    router.absorbed();
    quorum.count(number, reply, held, agrees);
    if (!agrees) {
      return;
    }

    if (reply.getDirectives().getVersion() > directives.getVersion()) {
      directives = reply.getDirectives();
      if (directives.hasLease() && lease.obey(directives.getLease())) {
        requestOfAll();
      }
    }
    long ordered = orderedThrough();
    ordersThrough = Math.max(ordersThrough, reply.getApplied());
    if (reply.hasShard()) {
      listener.heard(reply.getShard());
    }
    if (quorum.hasMoreFences(number) && !router.busyWith(reply.getApplied() - fences.position())) {
      request();
    }
    long before = passed;
    pass(quorum.clearedByMajority());
    if (passed > before) {
      router.passedByMajority(before, passed);
      if (lease.passed(passed)) {
        requestOfAll();
      }
    }
    if (fences.position() > held && lease.longestMs() > 0) {
      // The erasure is not acknowledged until this lease holder reports that it has the fence.
      requestOfAll();
    }
    if (passed > before
        || fences.position() > held
        || orderedThrough() > ordered
        || (followsMajority && appliedByMajority() > applied)) {
      listener.advanced();
    }
    marks.settle();
    if (passed > before) {
      // This takes back the round's hedge.
      sendIfDue();
    }
  }

  private void pass(long round) {
    if (round > passed) {
      passed = round;
      waitingSince = passed == sent ? NOT_WAITING : loop.nanos();
    }
  }

  /**
   * Appends the reply's new fences. Returns false if the reply's log differs from the node's copy.
   */
  static boolean absorb(FenceLog fences, BarrierReply reply, Consumer<List<Fence>> fetched) {
    LogHead through = reply.getThrough();
    long lacking = through.getPosition() - fences.position();
    if (lacking <= 0) {
      return fences.headAt(through.getPosition()).equals(through);
    }
    int count = reply.getFencesCount();
    List<Fence> fresh = reply.getFencesList().subList((int) Math.max(0, count - lacking), count);
    if (!fences.appendIfItGives(fresh, through)) {
      return false;
    }
    fetched.accept(fresh);
    return true;
  }
}
