package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.v1.BarrierRequest;
import java.time.Duration;

/**
 * Sends each of a {@link Barrier}'s rounds to the quickest majority of the authority, or to every
 * member. Any choice is safe, so this decides only what a round costs. Gate loop only.
 *
 * <p>Messages are the cost, so a round normally takes the cheap route. If it is slow to pass, it is
 * <em>hedged</em>: another round follows that goes to every member.
 */
final class BarrierRouter {
  static final long RESEND_NANOS = Duration.ofMillis(40).toNanos();
  private static final long HEARTBEAT_NANOS = Lease.RENEWAL.toNanos();
  private static final long RESTING_HEARTBEAT_NANOS = Duration.ofMillis(1900).toNanos();

  private final Loop loop;

  private final MemberRoute members;
  private final HedgeTimer hedgeTimer = new HedgeTimer();
  private boolean nextGoesToAll = true;

  private long sentAt;

  /** The last round that went to every member. */
  private long sentToAll;

  BarrierRouter(Loop loop, MemberRoute members) {
    this.loop = loop;

    this.members = members;
    sentAt = loop.nanos();
  }

  void sendNextToAll() {
    nextGoesToAll = true;
  }

  /** Whether it is time to repeat a round that seems lost, or to send an idle node's heartbeat. */
  boolean needsRoundToAll(boolean awaitingRound, boolean resting) {
    long gapNanos = resting ? RESTING_HEARTBEAT_NANOS : HEARTBEAT_NANOS;
    return loop.nanos() - sentAt >= (awaitingRound ? RESEND_NANOS : gapNanos);
  }

  /** Whether the latest round went only to a majority, so that a hedge could help it. */
  boolean canHedge(long latestRound) {
    return sentToAll < latestRound;
  }

  /** When to hedge the latest round, if it has still not passed. */
  long hedgeAt() {
    return sentAt + hedgeTimer.patienceNanos();
  }

  void send(BarrierRequest request, boolean isHedge) {
    sentAt = loop.nanos();
    boolean toAll = nextGoesToAll || isHedge || hedgeTimer.isLate(sentAt);
    nextGoesToAll = false;
    hedgeTimer.sent(request.getRound(), sentAt);
    if (toAll) {
      sentToAll = request.getRound();
    }

    members.ask(request, toAll, sentAt);
  }

  void memberAnswered(int member, long round) {
    members.answered(member, round);
  }

  /** The members' answers have passed every round after {@code before}, up to {@code passed}. */
  void passedByMajority(long before, long passed) {
    hedgeTimer.passed(passed, loop.nanos());
    if (before < sentToAll && passed >= sentToAll) {
      members.chooseQuickest(sentToAll);
    }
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
