package dev.cenotaph.participant;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogHead;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The quorum barrier, which keeps the node's copy of the fence log fresh. Gate loop only.
 *
 * <p>Barriers go out in numbered rounds, and a {@link Quorum} says when one has passed. Time
 * decides only when to ask ({@link BarrierPacer}), and whom ({@link MemberRoute}).
 *
 * <p>Messages are what a barrier costs, so a round goes only to the majority that was quickest, and
 * to all if it is slow to pass.
 *
 * <p>A {@link Relay}'s answer stands for a majority's, and passes a round by itself.
 */
final class Barrier {
  static final long RESEND_NANOS = Duration.ofMillis(40).toNanos();
  private static final long HEARTBEAT_NANOS = Lease.RENEWAL.toNanos();

  /** A round sent only to a majority is followed by one to all if it has not passed by then. */
  private static final long HEDGE_NANOS = Duration.ofMillis(10).toNanos();

  /** What a barrier tells its owner. */
  interface Listener {
    /** The round is about to be sent, so it serves whatever has arrived. Returns how many. */
    int sending();

    /** A round has passed, or fences have arrived, or both. */
    void advanced();

    /** These have just been appended to the node's copy. */
    void fetched(List<Fence> fresh);

    void superseded();

    /** The authority has been recovered since this node last called Start. */
    void recovered();
  }

  private final Loop loop;
  private final AuthorityLink link;
  private final FenceLog fences;
  private final BarrierPacer rhythm;
  private final HeldLease lease;
  private final Listener listener;
  private final Quorum quorum;
  private final MemberRoute members;
  private final @Nullable RelayRoute relay;
  private final HedgeTimer overdue = new HedgeTimer(HEDGE_NANOS);
  private @Nullable Incarnation incarnation;
  private Directives directives = Directives.getDefaultInstance();
  private long sent;
  private long sentAt;
  private long passed;

  /** Answers to earlier rounds were for another era. */
  private long eraRound;

  private boolean wanted;
  private long wantedAt;
  private long timerAt;
  private boolean timerSet;
  private boolean askAll = true;

  /** The last round that went to every member. */
  private long sentToAll;

  private long sentToAllAt;
  private boolean lastWasRelayed;
  private long roster;

  Barrier(
      Loop loop,
      AuthorityLink link,
      FenceLog fences,
      BarrierPacer rhythm,
      HeldLease lease,
      Listener listener) {
    this.lease = lease;
    this.loop = loop;
    this.link = link;
    this.fences = fences;
    this.listener = listener;
    this.rhythm = rhythm;
    quorum = new Quorum(fences, link.members());
    members = new MemberRoute(link, quorum);
    sentAt = loop.nanos();
    sentToAllAt = sentAt;
    // A lease rests on what the authority itself remembers having answered.
    relay = link.hasRelay() && lease.lengthMs() == 0 ? new RelayRoute(loop) : null;
  }

  void begin(Incarnation from) {
    incarnation = from;
    link.listen((reply, member) -> loop.execute(() -> receive(member, reply)));
    request();
  }

  /** Goes on after {@link #end}, in a new era. */
  void rejoin(Incarnation from) {
    incarnation = from;
    eraRound = nextRound();
    quorum.forgetOwed();
    request();
  }

  void end() {
    incarnation = null;
  }

  /** The first round that can serve a request which has just arrived. */
  long nextRound() {
    return sent + 1;
  }

  long passed() {
    return passed;
  }

  Quorum quorum() {
    return quorum;
  }

  /** The newest that any member has sent. An idle node hears of a change within a heartbeat. */
  Directives directives() {
    return directives;
  }

  /** The highest roster under which a member has called this incarnation current. */
  long roster() {
    return roster;
  }

  /** Sends the next round as soon as the rhythm allows. */
  void request() {
    requestAt(loop.nanos());
  }

  /** As {@link #request}, but the round may wait until then for others to share it. */
  void requestAt(long nanos) {
    if (!wanted || nanos - wantedAt < 0) {
      wantedAt = nanos;
    }
    wanted = true;
    pump();
  }

  /** Replaces lost messages, and looks for fences whose notice was lost. */
  void tick() {
    // Directives and notices come from the authority alone, so relayed rounds are no heartbeat.
    boolean outOfTouch = lastWasRelayed && loop.nanos() - sentToAllAt >= HEARTBEAT_NANOS;
    if (outOfTouch || loop.nanos() - sentAt >= (passed < sent ? RESEND_NANOS : HEARTBEAT_NANOS)) {
      requestOfAll();
    }
  }

  private void requestOfAll() {
    askAll = true;
    request();
  }

  private void pump() {
    boolean mayNeedHedge = passed < sent && sentToAll < sent;
    if (incarnation == null || !(wanted || mayNeedHedge)) {
      return;
    }
    long hedgeNanos = lastWasRelayed ? RelayRoute.PATIENCE_NANOS : HEDGE_NANOS;
    long dueAt = wanted ? rhythm.allowedFrom(wantedAt) : sentAt + hedgeNanos;
    if (dueAt - loop.nanos() <= 0) {
      send(incarnation);
    } else if (!timerSet || dueAt - timerAt < 0) {
      timerSet = true;
      timerAt = dueAt;
      loop.schedule(
          Duration.ofNanos(dueAt - loop.nanos()),
          () -> {
            timerSet &= timerAt != dueAt;
            pump();
          });
    }
  }

  private void send(Incarnation from) {
    rhythm.sending(listener.sending());
    lastWasRelayed = wanted && !askAll && relay != null && relay.prompt();
    // A round that nobody wanted is the hedge.
    boolean toAll = !lastWasRelayed && (askAll || !wanted || overdue.at(loop.nanos()));
    askAll = false;
    wanted = false;
    sent++;
    sentAt = loop.nanos();
    overdue.sent(sent, sentAt);
    if (toAll) {
      sentToAll = sent;
      sentToAllAt = sentAt;
    }
    BarrierRequest.Builder draft =
        BarrierRequest.newBuilder()
            .setRound(sent)
            .setFrom(from)
            .setPosition(fences.position())
            .setDirectivesVersion(directives.getVersion())
            .setMaxFences(MemberRoute.FEW_FENCES);
    lease.sending(draft);
    BarrierRequest request = draft.build();
    if (relay != null && (lastWasRelayed || relay.wantsProbe())) {
      relay.asking(sent);
      link.barrier(link.members(), request);
    }
    if (!lastWasRelayed) {
      members.ask(request, toAll, sentAt);
    }
    pump();
  }

  private void receive(int number, BarrierReply reply) {
    if (incarnation == null) {
      return;
    }
    if (reply.getRound() == 0) {
      if (reply.getApplied() > fences.position()) {
        requestOfAll();
      }
      return;
    }
    if (reply.getRound() < eraRound) {
      return;
    }
    if (number == link.members()) {
      receiveRelayed(requireNonNull(relay), reply);
      return;
    }
    switch (reply.getStanding()) {
      case CURRENT -> receiveCurrent(number, reply);
      case RECOVERED -> listener.recovered();
      case SUPERSEDED -> listener.superseded();
      default -> {}
    }
  }

  private void receiveCurrent(int number, BarrierReply reply) {
    members.answered(number, reply.getRound());
    roster = Math.max(roster, reply.getRoster());
    long held = fences.position();
    boolean agrees = absorb(fences, reply, listener::fetched);
    quorum.count(number, reply, held, agrees);
    if (!agrees) {
      return;
    }
    if (reply.getDirectives().getVersion() > directives.getVersion()) {
      directives = reply.getDirectives();
    }
    if (quorum.hasMoreFences(number) && !members.busyWith(reply.getApplied() - fences.position())) {
      request();
    }
    long before = passed;
    passed = Math.max(passed, quorum.clearedByMajority());
    if (passed > before) {
      overdue.passed(passed, loop.nanos());
      lease.passed(passed);
      if (before < sentToAll && passed >= sentToAll) {
        members.chooseQuickest(sentToAll);
      }
    }
    if (fences.position() > held && lease.lengthMs() > 0) {
      // The acknowledgement waits to hear that this node has the fence.
      requestOfAll();
    }
    if (passed > before || fences.position() > held) {
      listener.advanced();
    }
  }

  private void receiveRelayed(RelayRoute route, BarrierReply reply) {
    if (reply.getRoster() > roster) {
      // Some node has been replaced or retired, and only the authority knows whether this one has.
      route.answered(reply.getRound());
      requestOfAll();
    } else if (absorb(fences, reply, listener::fetched)) {
      route.answered(reply.getRound());
      passed = Math.max(passed, reply.getRound());
      overdue.passed(passed, loop.nanos());
      listener.advanced();
    }
  }

  /** Appends the reply's new fences. Returns false if its chain is not the node's. */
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
