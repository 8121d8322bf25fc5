package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.CopyRound;
import dev.cenotaph.protocol.v1.Incarnation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Sends one member a single round for all the {@link Barrier}s of a node, with their marks. Each
 * copy gets the answer that it would have had alone, or none, so this decides only what a round
 * costs. See journal/one-barrier-for-a-node.md. Thread-safe.
 */
public final class NodeRounds {
  /**
   * Rounds are this far apart, and as much again for each that is unanswered. So a member that
   * falls behind gets fewer, larger ones.
   */
  private static final long GAP_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private static final int MOST_GAPS = 16;

  private final Loop loop;
  private final Consumer<BarrierRequest> member;
  private final Map<Long, Seat> seats = new ConcurrentHashMap<>();

  // Guarded by this.
  private Map<Seat, BarrierRequest> waiting = new LinkedHashMap<>();
  private List<Map.Entry<Seat, BarrierRequest>> kept = new ArrayList<>();
  private long lastSeat;
  private long sent;
  private long answered;
  private long sentAtNanos;

  /** {@code member} is called on the loop. */
  public NodeRounds(Loop loop, Consumer<BarrierRequest> member) {
    this.loop = loop;
    this.member = member;
    sentAtNanos = loop.nanos() - GAP_NANOS;
  }

  /** One incarnation's place. No other ever has its number, so none can be given its answers. */
  public final class Seat {
    private final long number;
    private final Consumer<BarrierReply> listener;

    private Seat(long number, Consumer<BarrierReply> listener) {
      this.number = number;
      this.listener = listener;
    }

    public void send(BarrierRequest request) {
      board(this, request);
    }

    public void leave() {
      seats.remove(number);
    }
  }

  public synchronized Seat seat(Consumer<BarrierReply> listener) {
    var seat = new Seat(++lastSeat, listener);
    seats.put(seat.number, seat);
    return seat;
  }

  public boolean isEmpty() {
    return seats.isEmpty();
  }

  private synchronized void board(Seat seat, BarrierRequest request) {
    if (waiting.isEmpty()) {
      long gapNanos = GAP_NANOS * Math.min(1 + sent - answered, MOST_GAPS);
      long waitNanos = sentAtNanos + gapNanos - loop.nanos();
      if (waitNanos > 0) {
        loop.schedule(Duration.ofNanos(waitNanos), this::send);
      } else {
        loop.execute(this::send);
      }
    }

    // The answer to a later round clears the earlier too, but brings nothing that they asked for.
    BarrierRequest earlier = waiting.put(seat, request);
    if (earlier != null
        && (earlier.getWantsCommitted() || earlier.getMaxFences() > request.getMaxFences())) {
      kept.add(Map.entry(seat, earlier));
    }
  }

  private void send() {
    List<Map.Entry<Seat, BarrierRequest>> leaving;
    long round;
    synchronized (this) {
      leaving = kept;
      leaving.addAll(waiting.entrySet());
      kept = new ArrayList<>();
      waiting = new LinkedHashMap<>();
      round = ++sent;
      sentAtNanos = loop.nanos();
    }

    // Copies that hold the same fences, as nearly all do, have the same common part.
    Map<BarrierRequest, BarrierRequest.Builder> byCommonPart = new HashMap<>();
    for (Map.Entry<Seat, BarrierRequest> each : leaving) {
      BarrierRequest request = each.getValue();
      BarrierRequest.Builder together =
          byCommonPart.computeIfAbsent(
              commonPart(request),
              common -> common.toBuilder().setDirectivesVersion(Long.MAX_VALUE));
      // A copy ignores orders that it has already, so all can be sent those that any lacks.
      together
          .setDirectivesVersion(
              Math.min(together.getDirectivesVersion(), request.getDirectivesVersion()))
          .addCopies(CopyRound.newBuilder().setSeat(each.getKey().number).setOwn(ownPart(request)));
    }
    byCommonPart.values().forEach(together -> member.accept(together.setRound(round).build()));
  }

  private static BarrierRequest commonPart(BarrierRequest request) {
    return request.toBuilder()
        .setFrom(Incarnation.newBuilder().setNode(request.getFrom().getNode()))
        .clearRound()
        .clearDirectivesVersion()
        .clearShardVersion()
        .clearCommitted()
        .clearWantsCommitted()
        .clearReportedLost()
        .clearAwaitsSync()
        .build();
  }

  private static BarrierRequest.Builder ownPart(BarrierRequest request) {
    BarrierRequest.Builder own =
        BarrierRequest.newBuilder()
            .setFrom(request.getFrom())
            .setRound(request.getRound())
            .setShardVersion(request.getShardVersion())
            .setWantsCommitted(request.getWantsCommitted())
            .addAllReportedLost(request.getReportedLostList())
            .setAwaitsSync(request.getAwaitsSync());
    return request.hasCommitted() ? own.setCommitted(request.getCommitted()) : own;
  }

  /** Hands each copy its part of an answer or a notice. */
  public void receive(BarrierReply reply) {
    synchronized (this) {
      answered = Math.max(answered, Math.min(reply.getRound(), sent));
    }

    BarrierReply common = reply.toBuilder().clearRound().clearCopies().build();
    for (CopyReply each : reply.getCopiesList()) {
      Seat seat = seats.get(each.getSeat());
      if (seat != null) {
        seat.listener.accept(common.toBuilder().mergeFrom(each.getOwn()).build());
      }
    }
  }
}
