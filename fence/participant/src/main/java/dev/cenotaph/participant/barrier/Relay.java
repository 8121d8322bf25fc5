package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Endorsement;
import dev.cenotaph.protocol.v1.Fence;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers other nodes' barriers from this node's own, so that the authority sees one round for all
 * of them. Gate loop only.
 *
 * <p>A request waits for a round that was sent after it arrived. Once that has passed, this node
 * holds a majority's endorsements of the request, and the fences that they name. Nothing here is
 * saved, and any request may be dropped: a node that gets no answer asks the authority ({@link
 * RelayRoute}).
 */
public final class Relay {
  /**
   * A node that lacks more fences gets no answer and asks the authority, so that this node's own
   * writes are not delayed.
   */
  private static final int MAX_FENCES = 256;

  private final Barrier barrier;
  private final FenceLog fences;
  private final Counter answers;
  private int arrivals;

  /**
   * The fences that were read last. Most nodes lack the same few, so this saves reading them again.
   */
  private List<Fence> lastRead = List.of();

  private long lastReadEnd;

  public Relay(Barrier barrier, FenceLog fences, MeterRegistry metrics) {
    answers = metrics.counter("cenotaph.barrier.relayed");
    this.barrier = barrier;
    this.fences = fences;
  }

  public void ask(BarrierRequest request, Consumer<BarrierReply> answer) {
    barrier.riders().add(barrier.nextRound(), request, answer);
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
    for (Riders.Waiting next; (next = barrier.riders().poll(barrier.passed())) != null; ) {
      answer(next);
    }
  }

  private void answer(Riders.Waiting next) {
    BarrierReply.Builder reply = BarrierReply.newBuilder().setRound(next.request().getRound());
    long end = 0;
    for (Endorsement endorsement : next.endorsements().values()) {
      if (endorsement.getHead().getPosition() <= fences.position()) {
        reply.addEndorsements(endorsement);
        end = Math.max(end, endorsement.getHead().getPosition());
      }
    }
    long after = Math.min(next.request().getPosition(), end);
    // A retired store has no need to know who is erased.
    if (end - after <= MAX_FENCES && barrier.inService(next.request().getFrom().getNode())) {
      answers.increment();
      next.answer().accept(reply.addAllFences(between(after, end)).build());
    }
  }

  private List<Fence> between(long after, long end) {
    if (after == end) {
      return List.of();
    }
    if (lastReadEnd != end || lastRead.size() != end - after) {
      lastRead = fences.read(after + 1, end);
      lastReadEnd = end;
    }
    return lastRead;
  }
}
