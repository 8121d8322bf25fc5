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
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The quorum barrier, which keeps the node's copy of the fence log fresh. Gate loop only.
 *
 * <p>Barriers go out in numbered rounds. A member has <em>cleared</em> a round once it has answered
 * that round or a later one, and the node holds every fence that the member had then applied. A
 * round has <em>passed</em> once a majority has cleared it. An erasure is acknowledged only when a
 * majority has applied it, and two majorities overlap, so a passed round has brought in every
 * erasure acknowledged before it was sent. Time decides only when and whom to ask.
 *
 * <p>Messages are what a barrier costs, so a round goes only to the majority that was quickest, and
 * to all if it is slow to pass. Rounds are spaced while several callers share them. A client sends
 * its next batch when its last is answered, so that paces the clients' messages too.
 *
 * <p>A {@link Relay}'s answer stands for a majority's, and passes a round by itself.
 */
final class Barrier {
  private static final long RESEND_NANOS = Duration.ofMillis(40).toNanos();
  private static final long HEARTBEAT_NANOS = Lease.RENEWAL.toNanos();

  /** A round sent only to a majority is followed by one to all if it has not passed by then. */
  private static final long HEDGE_NANOS = Duration.ofMillis(10).toNanos();

  /** A lone caller gains nothing by waiting, so its rounds may come this many times as often. */
  private static final int HASTE_WHEN_ALONE = 16;

  /** Callers count as several for this long after a round that served more than one. */
  private static final long CROWD_MEMORY_NANOS = Duration.ofMillis(250).toNanos();

  /** A member with this many rounds unanswered is asked only at the pace of resending. */
  private static final int WINDOW = 64;

  /** Every member may send a few fences. Only one at a time is asked for many. */
  private static final int FEW_FENCES = 32;

  private static final int MANY_FENCES = 8192;

  /** Each lost turn doubles the next, or a busy authority would be asked for everything thrice. */
  private static final long MOST_FETCH_NANOS = 16 * RESEND_NANOS;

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

  private static final class Member {
    long cleared;
    long answered;
    long askedAt;
    int unanswered;
    boolean chosen = true;
    boolean contradicts;
    boolean fellShort;
    long applied;

    /** The oldest answer that named fences which the node still lacks. */
    @Nullable BarrierReply owed;
  }

  private final Loop loop;
  private final AuthorityLink link;
  private final FenceLog fences;
  private final long intervalNanos;
  private final HeldLease lease;
  private final Listener listener;
  private final List<Member> members;
  private final @Nullable RelayRoute relay;
  private @Nullable Incarnation incarnation;
  private Directives directives = Directives.getDefaultInstance();
  private long sent;
  private long sentAt;
  private long passed;

  /** Answers to earlier rounds were for another era. */
  private long eraRound;

  private boolean wanted;
  private long gapNanos;
  private long crowdedUntil;
  private long timerAt;
  private boolean timerSet;
  private boolean askAll = true;

  /** The last round that went to every member. */
  private long sentToAll;

  private long sentToAllAt;
  private boolean lastWasRelayed;
  private long roster;

  private int fetchingFrom = -1;
  private long fetchingRound;
  private long fetchingAt;
  private long fetchPatienceNanos = RESEND_NANOS;

  Barrier(
      Loop loop,
      AuthorityLink link,
      FenceLog fences,
      Duration interval,
      HeldLease lease,
      Listener listener) {
    this.lease = lease;
    this.loop = loop;
    this.link = link;
    this.fences = fences;
    this.listener = listener;
    intervalNanos = interval.toNanos();
    members = Stream.generate(Member::new).limit(link.members()).toList();
    sentAt = loop.nanos();
    sentToAllAt = sentAt;
    crowdedUntil = sentAt;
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
    members.forEach(member -> member.owed = null);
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

  /** The newest that any member has sent. An idle node hears of a change within a heartbeat. */
  Directives directives() {
    return directives;
  }

  /** The highest roster under which a member has called this incarnation current. */
  long roster() {
    return roster;
  }

  /** Sends the next round as soon as the cap on their rate allows. */
  void request() {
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

  /** Whether a majority's last answers showed fences that differ from the node's. */
  boolean contradicted() {
    return majority(member -> member.contradicts);
  }

  /** Whether a majority's last answers fell short of the node's copy, as they may briefly. */
  boolean ahead() {
    return majority(member -> member.fellShort);
  }

  private boolean majority(Predicate<Member> test) {
    return members.stream().filter(test).count() > members.size() / 2;
  }

  private void pump() {
    boolean mayNeedHedge = passed < sent && sentToAll < sent;
    if (incarnation == null || !(wanted || mayNeedHedge)) {
      return;
    }
    long hedgeNanos = lastWasRelayed ? RelayRoute.PATIENCE_NANOS : HEDGE_NANOS;
    long dueAt = sentAt + (wanted ? gapNanos : hedgeNanos);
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
    if (listener.sending() > 1) {
      crowdedUntil = loop.nanos() + CROWD_MEMORY_NANOS;
    }
    gapNanos = loop.nanos() - crowdedUntil < 0 ? intervalNanos : intervalNanos / HASTE_WHEN_ALONE;
    lastWasRelayed = wanted && !askAll && relay != null && relay.prompt();
    boolean toAll = !lastWasRelayed && (askAll || passed < sent);
    askAll = false;
    wanted = false;
    sent++;
    sentAt = loop.nanos();
    sentToAll = toAll ? sent : sentToAll;
    sentToAllAt = toAll ? sentAt : sentToAllAt;
    BarrierRequest.Builder draft =
        BarrierRequest.newBuilder()
            .setRound(sent)
            .setFrom(from)
            .setPosition(fences.position())
            .setDirectivesVersion(directives.getVersion())
            .setMaxFences(FEW_FENCES);
    lease.sending(draft);
    if (relay != null && (lastWasRelayed || relay.wantsProbe())) {
      relay.asking(sent);
      link.barrier(members.size(), draft.build());
    }
    if (!lastWasRelayed) {
      askMembers(draft, toAll);
    }
    pump();
  }

  private void askMembers(BarrierRequest.Builder draft, boolean toAll) {
    BarrierRequest request = draft.build();
    int source = nextSource();
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      if (i == source) {
        link.barrier(i, draft.setMaxFences(MANY_FENCES).build());
      } else if ((toAll || member.chosen)
          && (member.unanswered < WINDOW || sentAt - member.askedAt >= RESEND_NANOS)) {
        link.barrier(i, request);
      } else {
        continue;
      }
      member.askedAt = sentAt;
      member.unanswered++;
    }
  }

  /** The member to ask for many fences now, or -1. One that does not answer loses its turn. */
  private int nextSource() {
    boolean fetching = fetchingFrom >= 0 && members.get(fetchingFrom).answered < fetchingRound;
    if (fetching && sentAt - fetchingAt < fetchPatienceNanos) {
      return -1;
    }
    fetchPatienceNanos = Math.min(fetchPatienceNanos * (fetching ? 2 : 1), MOST_FETCH_NANOS);
    int from = fetching ? fetchingFrom + 1 : Math.max(fetchingFrom, 0);
    for (int i = 0; i < members.size(); i++) {
      int candidate = (from + i) % members.size();
      if (members.get(candidate).applied > fences.position()) {
        fetchingFrom = candidate;
        fetchingRound = sent;
        fetchingAt = sentAt;
        return candidate;
      }
    }
    fetchPatienceNanos = RESEND_NANOS;
    return -1;
  }

  private void receive(int number, BarrierReply reply) {
    if (incarnation == null) {
      return;
    }
    long held = fences.position();
    if (reply.getRound() == 0) {
      if (reply.getApplied() > held) {
        requestOfAll();
      }
      return;
    }
    if (reply.getRound() < eraRound) {
      return;
    }
    if (number == members.size()) {
      receiveRelayed(requireNonNull(relay), reply);
      return;
    }
    if (reply.getStanding() == Standing.RECOVERED) {
      listener.recovered();
    }
    if (reply.getStanding() == Standing.SUPERSEDED) {
      listener.superseded();
    }
    if (reply.getStanding() != Standing.CURRENT) {
      return;
    }
    Member member = members.get(number);
    member.answered = Math.max(member.answered, reply.getRound());
    member.unanswered = 0;
    member.fellShort = reply.getApplied() < held;
    roster = Math.max(roster, reply.getRoster());
    member.contradicts = !absorb(reply);
    if (member.contradicts) {
      return;
    }
    if (reply.getDirectives().getVersion() > directives.getVersion()) {
      directives = reply.getDirectives();
    }
    member.applied = reply.getApplied();
    if (reply.getApplied() <= fences.position()) {
      member.cleared = Math.max(member.cleared, reply.getRound());
    } else {
      member.owed = member.owed == null ? reply : member.owed;
      request();
    }
    long before = passed;
    passed = Math.max(passed, clearedByMajority());
    if (passed > before) {
      lease.passed(passed);
      if (before < sentToAll && passed >= sentToAll) {
        members.forEach(each -> each.chosen = each.cleared >= sentToAll);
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
    } else if (absorb(reply)) {
      route.answered(reply.getRound());
      passed = Math.max(passed, reply.getRound());
      listener.advanced();
    }
  }

  /** Appends the reply's new fences. Returns false if its chain is not the node's. */
  private boolean absorb(BarrierReply reply) {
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
    listener.fetched(fresh);
    return true;
  }

  private long clearedByMajority() {
    long[] cleared = new long[members.size()];
    for (int i = 0; i < cleared.length; i++) {
      Member member = members.get(i);
      if (member.owed != null && member.owed.getApplied() <= fences.position()) {
        member.cleared = Math.max(member.cleared, member.owed.getRound());
        member.owed = null;
      }
      cleared[i] = member.cleared;
    }
    Arrays.sort(cleared);
    return cleared[(cleared.length - 1) / 2];
  }
}
