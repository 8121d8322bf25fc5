package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.StampClock;
import dev.cenotaph.protocol.v1.BarrierReply;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the members' answers to a {@link Barrier} prove. It has no clock. Gate loop only.
 *
 * <p>A member has <em>cleared</em> a round once it has answered that round or a later one, and the
 * node holds every fence that the member had then applied. A round has <em>passed</em> once a
 * majority has cleared it. An erasure is acknowledged only when a majority has applied it, and two
 * majorities overlap, so a passed round has brought in every erasure acknowledged before it was
 * sent.
 */
public final class Quorum {
  private static final class Member {
    long cleared;
    long applied;

    /** Its clock at a time when the node held all its fences, and at one when it had applied. */
    long stampMs;

    long appliedByMs;
    boolean contradicts;
    boolean fellShort;

    /** The oldest answer that named fences which the node still lacks. */
    @Nullable BarrierReply owed;
  }

  private final FenceLog fences;
  private List<Member> members;

  Quorum(FenceLog fences, int size) {
    this.fences = fences;
    regroup(size);
  }

  /** Forgets every answer, since there is now a new list of this many members. */
  void regroup(int size) {
    members = Stream.generate(Member::new).limit(size).toList();
  }

  /**
   * Counts an answer, after its fences were offered to the node's copy.
   *
   * @param held how many fences the node had before that
   * @param agrees whether the answer's chain is the node's
   */
  void count(int number, BarrierReply reply, long held, boolean agrees) {
    Member member = members.get(number);
    member.fellShort = reply.getApplied() < held;
    member.contradicts = !agrees;
    if (!agrees) {
      return;
    }
    member.applied = reply.getApplied();
    member.appliedByMs = reply.getAnsweredAtMs();
    if (!hasMoreFences(number)) {
      member.stampMs = reply.getAskedAtMs();
      member.cleared = Math.max(member.cleared, reply.getRound());
    } else if (member.owed == null) {
      member.owed = reply;
    }
  }

  /** The newest round that a majority has cleared. */
  long clearedByMajority() {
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

  /** How far a majority have said that they have applied the fence log. */
  long appliedByMajority() {
    long[] applied = members.stream().mapToLong(member -> member.applied).sorted().toArray();
    return applied[(applied.length - 1) / 2];
  }

  /** Each time is taken from the majority that suits it best, so one wrong clock is left out. */
  StampClock stamps(long position) {
    long[] stamps = new long[members.size()];
    long[] appliedBy = new long[members.size()];
    for (int i = 0; i < stamps.length; i++) {
      Member member = members.get(i);
      stamps[i] = member.stampMs;
      appliedBy[i] =
          member.applied >= position && member.appliedByMs != 0
              ? member.appliedByMs
              : Long.MAX_VALUE;
    }
    Arrays.sort(stamps);
    Arrays.sort(appliedBy);
    long stampMs = stamps[(stamps.length - 1) / 2];
    long lastMs = appliedBy[appliedBy.length / 2];
    return lastMs == Long.MAX_VALUE
        ? new StampClock(stampMs, 0, 0)
        : new StampClock(stampMs, position, lastMs);
  }

  boolean hasCleared(int number, long round) {
    return members.get(number).cleared >= round;
  }

  /** Whether the member last said that it had applied fences which the node lacks. */
  boolean hasMoreFences(int number) {
    return members.get(number).applied > fences.position();
  }

  /**
   * Forgets the answers that are waiting for fences, so that none from before a recovery can clear
   * a round.
   */
  void forgetOwed() {
    members.forEach(member -> member.owed = null);
  }

  /** Whether a majority's last answers showed fences that differ from the node's. */
  boolean contradicts() {
    return majority(member -> member.contradicts);
  }

  /**
   * Whether a majority last reported fewer fences than the node holds. That is normal for a moment.
   */
  boolean fallsShort() {
    return majority(member -> member.fellShort);
  }

  private boolean majority(Predicate<Member> test) {
    return members.stream().filter(test).count() > members.size() / 2;
  }
}
