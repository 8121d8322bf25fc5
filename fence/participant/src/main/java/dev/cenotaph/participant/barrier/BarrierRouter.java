package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.v1.BarrierRequest;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends each of a {@link Barrier}'s rounds to the node's relay, to the quickest majority of the
 * authority, or to every member. Any choice is safe, so this decides only what a round costs. Gate
 * loop only.
 *
 * <p>Messages are the cost, so a round normally takes one of the two cheap routes. If it is slow to
 * pass, it is <em>hedged</em>: another round follows that goes to every member.
 */
final class BarrierRouter {
  static final long RESEND_NANOS = Duration.ofMillis(40).toNanos();
  private static final long HEARTBEAT_NANOS = Lease.RENEWAL.toNanos();
  private static final long RESTING_HEARTBEAT_NANOS = Duration.ofMillis(1900).toNanos();

  private final Loop loop;
  private final AuthorityLink link;
  private final MemberRoute members;
  private final @Nullable RelayRoute relay;
  private final HedgeTimer hedgeTimer = new HedgeTimer();
  private boolean nextGoesToAll = true;
  private boolean lastWasRelayed;
  private long sentAt;

  /** The last round that went to every member, and when it left. */
  private long sentToAll;

  private long sentToAllAt;

  BarrierRouter(Loop loop, AuthorityLink link, MemberRoute members, boolean usesRelay) {
    this.loop = loop;
    this.link = link;
    this.members = members;
    relay = usesRelay ? new RelayRoute(loop) : null;
    sentAt = loop.nanos();
    sentToAllAt = sentAt;
  }

  void sendNextToAll() {
    nextGoesToAll = true;
  }

  /** Whether it is time to repeat a round that seems lost, or to send an idle node's heartbeat. */
  boolean needsRoundToAll(boolean awaitingRound, boolean resting) {
    long gapNanos = resting ? RESTING_HEARTBEAT_NANOS : HEARTBEAT_NANOS;
    // Directives and notices come from the authority alone, so relayed rounds are no heartbeat.
    boolean outOfTouch = lastWasRelayed && loop.nanos() - sentToAllAt >= gapNanos;
    return outOfTouch || loop.nanos() - sentAt >= (awaitingRound ? RESEND_NANOS : gapNanos);
  }

  /** Whether the latest round took a cheap route, so that a hedge could help it. */
  boolean canHedge(long latestRound) {
    return sentToAll < latestRound;
  }

  /** When to hedge the latest round, if it has still not passed. */
  long hedgeAt() {
    return sentAt + (lastWasRelayed ? RelayRoute.PATIENCE_NANOS : hedgeTimer.patienceNanos());
  }

  void send(BarrierRequest request, boolean isHedge, boolean leased) {
    long round = request.getRound();
    boolean mustGoToAll = nextGoesToAll || isHedge;
    nextGoesToAll = false;
    // Only the members can endorse other nodes' requests, or grant a lease.
    RelayRoute usable =
        request.getRidersCount() == 0 && !request.getLease().getStarting() && !leased
            ? relay
            : null;
    lastWasRelayed = !mustGoToAll && usable != null && usable.prompt();
    sentAt = loop.nanos();
    boolean toAll = !lastWasRelayed && (mustGoToAll || hedgeTimer.isLate(sentAt));
    hedgeTimer.sent(round, sentAt);
    if (toAll) {
      sentToAll = round;
      sentToAllAt = sentAt;
    }
    if (!lastWasRelayed) {
      members.ask(request, toAll, sentAt);
    }
    if (usable != null && (lastWasRelayed || usable.wantsProbe())) {
      usable.asking(round);
      link.barrier(link.members(), request);
    }
  }

  void memberAnswered(int member, long round) {
    members.answered(member, round);
  }

  void relayAnswered(long round) {
    Objects.requireNonNull(relay).answered(round);
  }

  /** The members' answers have passed every round after {@code before}, up to {@code passed}. */
  void passedByMajority(long before, long passed) {
    hedgeTimer.passed(passed, loop.nanos());
    if (before < sentToAll && passed >= sentToAll) {
      members.chooseQuickest(sentToAll);
    }
  }

  void passedByRelay(long passed) {
    hedgeTimer.passed(passed, loop.nanos());
  }

  /** See {@link MemberRoute#busyWith}. */
  boolean busyWith(long lackingFences) {
    return members.busyWith(lackingFences, loop.nanos());
  }

  /** See {@link MemberRoute#absorbed}. */
  void absorbed() {
    members.absorbed();
  }
}
