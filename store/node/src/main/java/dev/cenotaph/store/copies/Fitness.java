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

  /** The same for a follower that rests, which asks only every 2 s and may then be late too. */
  private static final long RESTING_WITH_AUTHORITY_NANOS = Duration.ofSeconds(3).toNanos();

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
  private final DiskPace pace = new DiskPace();
  private int cutOffTicks;
  private int stuckTicks;
  private int quarantinedTicks;
  private int lateness;
  private long awaitedOffset;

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
    boolean slow = awaitsSameSync() && host.leavesSlowDisk();
    boolean late = authority.authoritySilence().compareTo(BARRIER_IS_LATE) > 0;
    cutOffTicks = late ? cutOffTicks + 1 : 0;
    // A node with a lease sends few barriers, but its heartbeats go unanswered too.
    boolean lateAlone =
        (late || leader.aloneNanos() > BARRIER_IS_LATE.toNanos())
            && leader.nanosSinceAFollowerWasLate() >= SOUND_LINK_NANOS;
    lateness = Ints.constrainToRange(lateness + (lateAlone ? LATE_TICK_WEIGHT : -1), 0, 2 * LOSSY);
    stuckTicks = host.isStuck() ? stuckTicks + 1 : 0;
    quarantinedTicks = host.isQuarantined() ? quarantinedTicks + 1 : 0;

    HandOver toQuicker = toQuickerDisk(state, slow);
    if (toQuicker != null) {
      return toQuicker;
    }
    String why = null;
    Predicate<FollowerState> better = any -> true;
    if (stuckTicks >= STUCK_TICKS) {
      why = "its engine or an upload stands still";
    } else if (cutOffTicks >= CUT_OFF_TICKS) {
      why = "it cannot reach the authority";
      better = to -> to.nanosWithAuthority(clock.nanos()) >= RESTING_WITH_AUTHORITY_NANOS;
    } else if (lateness >= LOSSY) {
      why = "its link keeps stalling";
    } else if (Messenger.isWrittenOff(state, node)) {
      why = "its disk is written off";
    } else if (quarantinedTicks >= QUARANTINED_TICKS) {
      why = "it is quarantined";
    }
    return why == null ? null : handOver(state, why, better);
  }

  /** Syncs that overlap can end at every tick, however long each takes. So one is followed. */
  private boolean awaitsSameSync() {
    long durable = log.durableOffset();
    if (leader.writer().isWriting() && durable < awaitedOffset) {
      return true;
    }
    awaitedOffset = Math.max(durable + 1, log.writtenOffset());
    return false;
  }

  /**
   * The hand-over that the authority, a full disk or damage asks for, once a follower is fit to
   * take it.
   */
  @Nullable HandOver asked(ShardState state) {
    HandOver toRoom =
        host.isFull() ? handOver(state, "its disk is nearly full", to -> !to.isFull()) : null;
    if (toRoom != null) {
      return toRoom;
    }
    Predicate<FollowerState> hasRoom = to -> host.isFull() || !to.isFull();
    HandOver toSound =
        host.isDamaged()
            ? handOver(state, "its rows are damaged", hasRoom.and(to -> !to.isDamaged()))
            : null;
    if (toSound != null) {
      return toSound;
    }
    Predicate<String> wanted = new Swap(state, node).successors();
    return handOver(
        state,
        "the authority has asked for it",
        follower ->
            hasRoom.test(follower)
                && (host.isDamaged() || !follower.isDamaged())
                && wanted.test(Objects.requireNonNull(follower.process()).getNode()));
  }

  private @Nullable HandOver toQuickerDisk(ShardState state, boolean slow) {
    long mostNanos =
        pace.tick(
            slow,
            nanos -> leader.successor(state, to -> to.syncNanos(clock.nanos()) < nanos) != null);
    if (mostNanos == 0) {
      return null;
    }
    return handOver(
        state,
        "its disk is slow",
        to -> to.syncNanos(clock.nanos()) < mostNanos && leader.isInFront(to));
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
