package dev.cenotaph.participant.barrier;

import com.google.common.collect.Lists;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.StampClock;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Endorsement;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The quorum barrier, which keeps the node's copy of the fence log fresh. Gate loop only.
 *
 * <p>Barriers go out in numbered rounds, and a {@link Quorum} says when one has passed. A {@link
 * Relay}'s answer passes a round by itself if a majority has endorsed it ({@link RelayProof}).
 * Nothing here depends on a clock for safety: time decides only when a round leaves ({@link
 * BarrierTimer}) and who gets it ({@link BarrierRouter}).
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
  private final Riders riders = new Riders();
  private final MarkCarrier marks;
  private BarrierRouter router;
  private @Nullable RelayProof proof;
  private long membersVersion;
  private @Nullable Incarnation incarnation;
  private Directives directives = Directives.getDefaultInstance();

  /** The highest at which a member has called this incarnation current. */
  private long roster;

  private Set<String> storesInService = Set.of();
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
    proof = link.hasRelay() ? new RelayProof(link.members()) : null;

    router =
        new BarrierRouter(loop, link, new MemberRoute(link, quorum, fetches, wake), proof != null);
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

  /** Other nodes' requests, which every round carries until they are taken out. */
  Riders riders() {
    return riders;
  }

  /**
   * Whether a node's store was in service under the newest roster. Its name ends with its shard.
   */
  boolean inService(String node) {
    return storesInService.contains(node.substring(0, Math.max(0, node.lastIndexOf('-'))));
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
      riders.forgetEndorsements();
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
            .setRoster(roster)
            .setMembersVersion(membersVersion)
            .setShardVersion(listener.shardVersion())
            .setWantsClock(followsMajority)
            .setMaxFences(MemberRoute.FEW_FENCES);
    if (proof != null) {
      request.setNonce(proof.nonce(sent));
    }
    riders.board(request);
    if (marks.board(request)) {
      router.sendNextToAll();
    }
    lease.sending(request);
    router.send(request.build(), isHedge, lease.lengthMs() > 0);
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
      long known = followsMajority ? appliedByMajority() : fences.position();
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
    if (number == link.members()) {
      receiveRelayed(reply);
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
    if (proof != null) {
      proof.learn(number, reply);
    }
    if (reply.getRoster() > roster) {
      roster = reply.getRoster();
      storesInService = Set.copyOf(reply.getStoresInServiceList());
    }
    long applied = followsMajority ? appliedByMajority() : 0;
    long held = fences.position();
    boolean agrees = absorb(fences, reply, listener::fetched);
    router.absorbed();
    quorum.count(number, reply, held, agrees);
    if (!agrees) {
      return;
    }
    riders.endorsed(number, reply);
    if (reply.getDirectives().getVersion() > directives.getVersion()) {
      directives = reply.getDirectives();
      if (directives.hasLease() && lease.obey(directives.getLease())) {
        requestOfAll();
      }
    }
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
        || (followsMajority && appliedByMajority() > applied)) {
      listener.advanced();
    }
    marks.settle();
    if (passed > before) {
      // This takes back the round's hedge.
      sendIfDue();
    }
  }

  private void receiveRelayed(BarrierReply reply) {
    if (proof == null || !proof.holds(reply)) {
      // The relay counts as silent, so the round is hedged, and that brings any new key.
      return;
    }
    List<Endorsement> endorsed = reply.getEndorsementsList();
    if (endorsed.stream().anyMatch(one -> one.getRoster() > roster)) {
      // A node was replaced or retired, or a token revoked. Only the authority can say which.
      router.relayAnswered(reply.getRound());
      requestOfAll();
    } else if (absorbEndorsed(reply)) {
      router.relayAnswered(reply.getRound());
      pass(reply.getRound());
      router.passedByRelay(passed);
      listener.advanced();
      marks.commits().heardRelayed(reply);
      marks.settle();
    }
  }

  /** Takes only fences that lead to an endorsed head. Returns whether the node has every head. */
  private boolean absorbEndorsed(BarrierReply reply) {
    List<LogHead> heads = Lists.transform(reply.getEndorsementsList(), Endorsement::getHead);
    LogHead last = Collections.max(heads, Comparator.comparingLong(LogHead::getPosition));
    return absorb(fences, reply.toBuilder().setThrough(last).build(), listener::fetched)
        && heads.stream().allMatch(head -> fences.headAt(head.getPosition()).equals(head));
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
