package dev.cenotaph.store.copies;

import com.google.common.primitives.Ints;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.WriteLog;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells when a primary that is alive should give way to a follower. Control loop only. */
final class Fitness {
  private static final Duration BARRIER_IS_LATE = Duration.ofMillis(250);

  /** Ticks are counted, so that a primary which was paused does not blame the authority. */
  private static final int CUT_OFF_TICKS = 50;

  /**
   * On a lossy link most barriers get through in the end. A late tick weighs this many timely ones,
   * so the link counts as lossy if over a tenth are late, for {@link #CUT_OFF_TICKS} on balance.
   */
  private static final int LATE_TICK_WEIGHT = 9;

  private static final int LOSSY = LATE_TICK_WEIGHT * CUT_OFF_TICKS;

  /** Long enough to show that the delays are not the authority's own. */
  private static final long SOUND_LINK_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int STUCK_TICKS = 20;

  /** Longer than the gap between an idle node's barriers, so a follower's word is worth having. */
  private static final long WITH_AUTHORITY_NANOS = Duration.ofMillis(700).toNanos();

  /** Of the last 40 ticks. That takes syncs of over 120 ms, or one that hangs for 1.2 s. */
  private static final int SLOW_TICKS = 24;

  private static final long LAST_TICKS = (1L << 40) - 1;

  /** A follower's syncs must be this many times as quick, or the copies may share a slow disk. */
  private static final int QUICKER = 8;

  /** And so for this many ticks in a row, since one long wait may be chance. */
  private static final int OUTPACED_TICKS = 60;

  /** Syncs this quick are always enough, being half of what counts as slow. */
  private static final long QUICK_NANOS = Duration.ofMillis(60).toNanos();

  /** Most quarantines are over sooner than a takeover would be worth. */
  private static final int QUARANTINED_TICKS = 40;

  /** Who should take over, and why. */
  record HandOver(String to, String why) {}

  private final Leader leader;
  private final WriteLog log;
  private final ShardChannel authority;
  private final String node;
  private final CopyHost host;
  private final Loop clock;
  private long slowTicks;
  private int waitingTicks;
  private int outpacedTicks;
  private int cutOffTicks;
  private int stuckTicks;
  private int quarantinedTicks;
  private int lateness;
  private long durableOffset;

  Fitness(Leader leader, WriteLog log, CopyRole.Context copy) {
    this.leader = leader;
    this.log = log;
    authority = copy.authority();
    host = copy.target().host();
    clock = copy.loops().control();
    node = copy.peers().self().getNode();
  }

  /** To be called at each tick. */
  @Nullable HandOver judge(ShardState state) {
    boolean slow = leader.writer().isWriting() && log.durableOffset() == durableOffset;
    slowTicks = (slowTicks << 1 | (slow ? 1 : 0)) & LAST_TICKS;
    waitingTicks = slow ? waitingTicks + 1 : 0;
    durableOffset = log.durableOffset();
    boolean late = authority.authoritySilence().compareTo(BARRIER_IS_LATE) > 0;
    cutOffTicks = late ? cutOffTicks + 1 : 0;
    // A node with a lease sends few barriers, but its heartbeats go unanswered too.
    boolean lateAlone =
        (late || leader.aloneNanos() > BARRIER_IS_LATE.toNanos())
            && leader.nanosSinceAFollowerWasLate() >= SOUND_LINK_NANOS;
    lateness = Ints.constrainToRange(lateness + (lateAlone ? LATE_TICK_WEIGHT : -1), 0, 2 * LOSSY);
    stuckTicks = host.isStuck() ? stuckTicks + 1 : 0;
    quarantinedTicks = host.isQuarantined() ? quarantinedTicks + 1 : 0;

    HandOver toQuicker = toQuickerDisk(state);
    if (toQuicker != null) {
      return toQuicker;
    }
    String why = null;
    if (stuckTicks >= STUCK_TICKS) {
      why = "its engine or an upload stands still";
    } else if (cutOffTicks >= CUT_OFF_TICKS) {
      why = "it cannot reach the authority";
    } else if (lateness >= LOSSY) {
      why = "its link keeps stalling";
    } else if (Messenger.isWrittenOff(state, node)) {
      why = "its disk is written off";
    } else if (quarantinedTicks >= QUARANTINED_TICKS) {
      why = "it is quarantined";
    }
    return why == null ? null : handOver(state, why, any -> true);
  }

  /**
   * The hand-over that the authority or a full disk asks for, once a follower is fit to take it.
   */
  @Nullable HandOver asked(ShardState state) {
    HandOver toRoom =
        host.isFull() ? handOver(state, "its disk is nearly full", to -> !to.isFull()) : null;
    if (toRoom != null) {
      return toRoom;
    }
    Predicate<String> wanted = new Swap(state, node).successors();
    return handOver(
        state,
        "the authority has asked for it",
        follower ->
            (host.isFull() || !follower.isFull())
                && wanted.test(Objects.requireNonNull(follower.process()).getNode()));
  }

  private @Nullable HandOver toQuickerDisk(ShardState state) {
    if (Long.bitCount(slowTicks) < SLOW_TICKS) {
      outpacedTicks = 0;
      return null;
    }
    long quickerNanos = Math.max(QUICK_NANOS, ownSyncNanos() / QUICKER);
    boolean outpaced =
        leader.successor(state, to -> to.syncNanos(clock.nanos()) < quickerNanos) != null;
    outpacedTicks = outpaced ? outpacedTicks + 1 : 0;
    long mostNanos = outpacedTicks >= OUTPACED_TICKS ? quickerNanos : QUICK_NANOS;
    return handOver(
        state,
        "its disk is slow",
        to -> to.syncNanos(clock.nanos()) < mostNanos && leader.isInFront(to));
  }

  /** The mean of the recent waits for this copy's disk, or the present one if that is longer. */
  private long ownSyncNanos() {
    int waits = Long.bitCount(slowTicks & ~(slowTicks << 1));
    return CopyRole.TICK.toNanos() * Math.max(waitingTicks, Long.bitCount(slowTicks) / waits);
  }

  private @Nullable HandOver handOver(
      ShardState state, String why, Predicate<FollowerState> better) {
    String successor =
        leader.successor(
            state,
            follower ->
                follower.nanosWithAuthority(clock.nanos()) >= WITH_AUTHORITY_NANOS
                    && !follower.isQuarantined()
                    && better.test(follower));
    return successor == null ? null : new HandOver(successor, why);
  }
}
