package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Answers other nodes' barriers from this node's own, so that the authority sees one round for all
 * of them. Gate loop only.
 *
 * <p>A request waits for a round that was sent after it arrived. Once that has passed, this node
 * holds every erasure acknowledged before the other node asked. Nothing here is saved, and any
 * request may be dropped: a node that gets no answer asks the authority ({@link RelayRoute}).
 */
public final class Relay {
  private static final int MAX_WAITING = 16_384;

  /**
   * A node that lacks more fences gets no answer and asks the authority, so that this node's own
   * writes are not delayed.
   */
  private static final int MAX_FENCES = 256;

  private record Waiting(long round, BarrierRequest request, Consumer<BarrierReply> answer) {}

  private final Barrier barrier;
  private final FenceLog fences;
  private final Counter answers;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int arrivals;

  /**
   * The fences that were read last. Most nodes lack the same few, so this saves reading them again.
   */
  private BarrierReply lastRead = BarrierReply.getDefaultInstance();

  public Relay(Barrier barrier, FenceLog fences, MeterRegistry metrics) {
    answers = metrics.counter("cenotaph.barrier.relayed");
    this.barrier = barrier;
    this.fences = fences;
  }

  public void ask(BarrierRequest request, Consumer<BarrierReply> answer) {
    if (waiting.size() == MAX_WAITING) {
      waiting.remove();
    }
    waiting.add(new Waiting(barrier.nextRound(), request, answer));
    arrivals++;
    barrier.request();
  }

  /** Counts the requests that the round about to be sent will serve. */
  public int roundStarting() {
    int served = arrivals;
    arrivals = 0;
    return served;
  }

  /** Answers all whose round has passed. */
  public void release() {
    while (!waiting.isEmpty() && waiting.peek().round <= barrier.passed()) {
      Waiting next = waiting.remove();
      long after = Math.min(next.request.getPosition(), fences.position());
      // A retired store has no need to know who is erased.
      if (fences.position() - after <= MAX_FENCES
          && barrier.inService(next.request.getFrom().getNode())) {
        answers.increment();
        next.answer.accept(
            since(after).setRound(next.request.getRound()).setRoster(barrier.roster()).build());
      }
    }
  }

  private BarrierReply.Builder since(long after) {
    long end = fences.position();
    if (after == end) {
      return BarrierReply.newBuilder().setApplied(end).setThrough(fences.head());
    }
    if (lastRead.getApplied() != end || lastRead.getFencesCount() != end - after) {
      lastRead = since(end).addAllFences(fences.read(after + 1, end)).build();
    }
    return lastRead.toBuilder();
  }
}
