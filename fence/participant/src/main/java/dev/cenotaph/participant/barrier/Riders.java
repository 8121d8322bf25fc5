package dev.cenotaph.participant.barrier;

import dev.cenotaph.protocol.Endorser;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Endorsement;
import dev.cenotaph.protocol.v1.Rider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that wait at a {@link Relay}, and their endorsements so far. Gate loop only. */
final class Riders {
  /**
   * @param round the relay's first round that carries it
   * @param endorsements each member's first, which asks for the fewest fences
   */
  record Waiting(
      long round,
      BarrierRequest request,
      Consumer<BarrierReply> answer,
      Map<Integer, Endorsement> endorsements) {}

  private final NavigableMap<Long, Waiting> byTicket = new TreeMap<>();
  private long tickets;

  void add(long round, BarrierRequest request, Consumer<BarrierReply> answer) {
    if (byTicket.size() == Endorser.MAX_RIDERS) {
      byTicket.pollFirstEntry();
    }
    byTicket.put(++tickets, new Waiting(round, request, answer, new TreeMap<>()));
  }

  void board(BarrierRequest.Builder round) {
    byTicket.forEach(
        (ticket, waiting) -> {
          BarrierRequest request = waiting.request;
          Rider.Builder rider =
              Rider.newBuilder()
                  .setTicket(ticket)
                  .setNode(request.getFrom().getNode())
                  .setNonce(request.getNonce());
          if (request.hasCommitted()) {
            rider.setFrom(request.getFrom()).setCommitted(request.getCommitted());
          }
          round.addRiders(rider);
        });
  }

  void endorsed(int member, BarrierReply reply) {
    for (Endorsement endorsement : reply.getEndorsementsList()) {
      Waiting waiting = byTicket.get(endorsement.getTicket());
      if (waiting != null) {
        waiting.endorsements.putIfAbsent(member, endorsement.toBuilder().setMember(member).build());
      }
    }
  }

  /** For when the members are numbered anew. */
  void forgetEndorsements() {
    byTicket.values().forEach(waiting -> waiting.endorsements.clear());
  }

  /** Takes out the oldest, if its round has passed. */
  @Nullable Waiting poll(long passed) {
    return byTicket.isEmpty() || byTicket.firstEntry().getValue().round > passed
        ? null
        : byTicket.pollFirstEntry().getValue();
  }
}
