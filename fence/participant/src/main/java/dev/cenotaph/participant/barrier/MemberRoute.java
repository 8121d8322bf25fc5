package dev.cenotaph.participant.barrier;

import static dev.cenotaph.participant.barrier.BarrierRouter.RESEND_NANOS;

import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.v1.BarrierRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses which members get a {@link Barrier}'s round, and which of them is asked for many fences.
 * Any choice is safe, so it decides only what a round costs. Gate loop only.
 */
final class MemberRoute {
  /** Every member may send a few fences. Only one at a time is asked for many. */
  static final int FEW_FENCES = 32;

  static final int MANY_FENCES = 8192;

  /** A member with this many unanswered rounds is asked only once per resend interval. */
  private static final int WINDOW = 64;

  /**
   * The longest wait for a large fetch. The wait doubles after each timeout, or a busy authority
   * would be asked for the same fences by way of every member.
   */
  private static final long MOST_FETCH_NANOS = 16 * RESEND_NANOS;

  private static final class Member {
    long answered;
    long askedAt;
    int unanswered;
    boolean chosen = true;
  }

  private final AuthorityLink link;
  private final Quorum quorum;
  private final FetchTurn turn;
  private final Runnable wake;
  private final List<Member> members;
  private int fetchingFrom = -1;
  private long fetchingRound;
  private long fetchingAt;
  private long fetchPatienceNanos = RESEND_NANOS;

  MemberRoute(AuthorityLink link, Quorum quorum, FetchTurn turn, Runnable wake) {
    this.turn = turn;
    this.wake = wake;
    this.link = link;
    this.quorum = quorum;
    members = Stream.generate(Member::new).limit(link.members()).toList();
  }

  void ask(BarrierRequest request, boolean toAll, long nowNanos) {
    int source = nextSource(request.getRound(), nowNanos);
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      if (i == source) {
        link.barrier(i, request.toBuilder().setMaxFences(MANY_FENCES).build());
      } else if ((toAll || member.chosen)
          && (member.unanswered < WINDOW || nowNanos - member.askedAt >= RESEND_NANOS)) {
        link.barrier(i, request);
      } else {
        continue;
      }
      member.askedAt = nowNanos;
      member.unanswered++;
    }
  }

  void answered(int number, long round) {
    Member member = members.get(number);
    member.answered = Math.max(member.answered, round);
    member.unanswered = 0;
  }

  /** A round that went to all has just passed, so later ones go only to those that cleared it. */
  void chooseQuickest(long round) {
    for (int i = 0; i < members.size(); i++) {
      members.get(i).chosen = quorum.hasCleared(i, round);
    }
  }

  /**
   * Whether a node that lacks this many fences should wait for the many that are on their way.
   * Rounds that each bring a few would only keep both ends busy.
   */
  boolean busyWith(long lacking, long nowNanos) {
    return (lacking > MANY_FENCES && fetching())
        || (lacking > FEW_FENCES && turn.waitsForAnother(wake, nowNanos));
  }

  /** An answer's fences are in the log, so the node's other copies need wait for them no more. */
  void absorbed() {
    if (!fetching()) {
      turn.release(wake);
    }
  }

  private boolean fetching() {
    return fetchingFrom >= 0 && members.get(fetchingFrom).answered < fetchingRound;
  }

  /** The member to ask for many fences now, or -1. One that does not answer loses its turn. */
  private int nextSource(long round, long nowNanos) {
    boolean fetching = fetching();
    if (fetching && nowNanos - fetchingAt < fetchPatienceNanos) {
      return -1;
    }
    fetchPatienceNanos = Math.min(fetchPatienceNanos * (fetching ? 2 : 1), MOST_FETCH_NANOS);
    int from = fetching ? fetchingFrom + 1 : Math.max(fetchingFrom, 0);
    for (int i = 0; i < members.size(); i++) {
      int candidate = (from + i) % members.size();
      if (quorum.hasMoreFences(candidate) && turn.take(wake, nowNanos)) {
        fetchingFrom = candidate;
        fetchingRound = round;
        fetchingAt = nowNanos;
        return candidate;
      }
    }
    fetchPatienceNanos = RESEND_NANOS;
    return -1;
  }
}
