package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The leases that this node's barrier answers may have given. Any thread may call.
 *
 * <p>A node vouches for a fence only once every holder has reported it, or has had no answer
 * without it for a whole lease. A lease needs a majority's answers, an acknowledgement needs a
 * majority to vouch, and any two majorities overlap, so no leader is involved. A node that has just
 * started assumes that it gave every holder a full lease.
 */
final class Leases {
  /** The authority waits longer than a lease, in case the holder's clock runs slow. */
  private static final double DRIFT_ALLOWANCE = 1.12;

  private static final long MAX_LENGTH_MS =
      new Lease(Lease.MAX_SECONDS, Lease.Use.OUTAGE).length().toMillis();

  /** Answers that showed the log at {@code position} may be trusted until {@code endsAt}. */
  private record Grant(long position, long endsAt) {}

  /** An incarnation, or all those of a node that keep their lease in one copy of its data. */
  private record HolderName(Incarnation from, String lineage) {
    static HolderName of(BarrierRequest request) {
      String lineage = request.getLease().getLineage();
      Incarnation from = request.getFrom();
      return new HolderName(
          lineage.isEmpty() ? from : Incarnation.newBuilder().setNode(from.getNode()).build(),
          lineage);
    }
  }

  private static final class Holder {
    long reported;

    /** Ascending in both position and time. */
    final Deque<Grant> grants = new ArrayDeque<>();

    void forgetEnded(long now) {
      while (!grants.isEmpty() && grants.peek().endsAt - now <= 0) {
        grants.remove();
      }
    }
  }

  /** A state that this node has applied and may not yet vouch for. */
  private record Applied(long revision, long position) {}

  private final Loop loop;
  private final long startedAt;
  private final Map<HolderName, Holder> holders = new HashMap<>();
  private final Deque<Applied> unvouched = new ArrayDeque<>();

  /** Since this node started: the position that each copy has in all its processes. */
  private final Map<String, Long> reportedByAll = new ConcurrentHashMap<>();

  private volatile boolean holdingBack;

  Leases(Loop loop) {
    this.loop = loop;
    startedAt = loop.nanos();
  }

  static void checkLength(int leaseMs) {
    checkArgument(
        leaseMs >= 0 && leaseMs <= MAX_LENGTH_MS, "A lease of %s ms is too long", leaseMs);
  }

  /** Whether the last call of {@link #vouch} had to leave something out. */
  boolean holdingBack() {
    return holdingBack;
  }

  /**
   * Notes a request that is about to be answered. The log is read under the lock, so that either
   * {@link #vouch} sees this grant or the answer carries what it vouched for.
   *
   * @return whether a lease holder has reported a new position
   */
  boolean answering(BarrierRequest request, Replica replica) {
    String node = CopyId.of(request.getFrom()).name();
    long reported = request.getPosition() - request.getLease().getUninstalled();
    if (!request.getLease().getEarlierMayHold()
        && reported > reportedByAll.getOrDefault(node, 0L)) {
      reportedByAll.put(node, reported);
    }
    if (request.getLease().getLengthMs() == 0) {
      return false;
    }
    synchronized (this) {
      long position = replica.read(View::position).orElse(0L);
      Holder holder = holders.computeIfAbsent(HolderName.of(request), first -> new Holder());
      boolean news = reported > holder.reported;
      holder.reported = Math.max(holder.reported, reported);
      holder.forgetEnded(loop.nanos());
      long endsAt = loop.nanos() + wait(request.getLease().getLengthMs());
      Grant last = holder.grants.peekLast();
      // A successor may ask for a shorter lease than the one that its store still holds.
      if (last != null && last.endsAt - endsAt > 0) {
        endsAt = last.endsAt;
      }
      if (last != null && last.position >= position) {
        position = holder.grants.removeLast().position;
      }
      holder.grants.add(new Grant(position, endsAt));
      return news;
    }
  }

  /**
   * The newest revision, up to this view's, whose fences every holder of a live lease is known to
   * have.
   */
  synchronized OptionalLong vouch(View view) {
    if (unvouched.isEmpty() || unvouched.getLast().revision < view.revision()) {
      unvouched.add(new Applied(view.revision(), view.position()));
    }
    // Set this first, so that a report which this call misses sees it and asks for another call.
    holdingBack = true;
    long safe = Math.min(heldByKnownHolders(), heldFromBeforeStart(view));
    OptionalLong vouched = OptionalLong.empty();
    while (!unvouched.isEmpty() && unvouched.peek().position <= safe) {
      vouched = OptionalLong.of(unvouched.remove().revision);
    }
    holdingBack = !unvouched.isEmpty();
    return vouched;
  }

  private long heldByKnownHolders() {
    holders.values().forEach(holder -> holder.forgetEnded(loop.nanos()));
    holders.values().removeIf(holder -> holder.grants.isEmpty());
    return holders.values().stream()
        .mapToLong(holder -> Math.max(holder.reported, holder.grants.getFirst().position))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long heldFromBeforeStart(View view) {
    return view.longestLeasesMs().entrySet().stream()
        .filter(lease -> loop.nanos() - startedAt < wait(lease.getValue()))
        .mapToLong(lease -> reportedByAll.getOrDefault(lease.getKey(), 0L))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long wait(int leaseMs) {
    return (long) (TimeUnit.MILLISECONDS.toNanos(leaseMs) * DRIFT_ALLOWANCE);
  }
}
