package dev.cenotaph.participant.rpc;

import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.rpc.ServedStream;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets other store nodes use this one as their relay. It offers the barrier, and no other call. */
public final class RelayService extends ParticipationGrpc.ParticipationImplBase {
  private final Supplier<@Nullable Participant> current;

  /** {@code current} gives the node's newest participant, or null before the first. */
  public RelayService(Supplier<@Nullable Participant> current) {
    this.current = current;
  }

  @Override
  public StreamObserver<BarrierRequest> barrier(StreamObserver<BarrierReply> replies) {
    return new Stream(Callers.require(Role.NODE).name(), replies);
  }

  private final class Stream extends ServedStream<BarrierRequest, BarrierReply> {
    private final String caller;

    Stream(String caller, StreamObserver<BarrierReply> replies) {
      super(replies);
      this.caller = caller;
    }

    @Override
    protected void receive(BarrierRequest request) {
      if (request.getRound() == 0 || request.getPosition() < 0) {
        throw new IllegalArgumentException("A barrier's round or position is out of range");
      }
      if (request.getNonce().size() > MacKey.BYTES) {
        throw new IllegalArgumentException("A barrier's nonce is too long");
      }
      if (!request.getFrom().getNode().equals(caller)) {
        throw Status.PERMISSION_DENIED
            .withDescription("Node " + caller + " may ask only for itself")
            .asRuntimeException();
      }
      Participant participant = current.get();
      if (participant != null) {
        participant.relay(request, this::send);
      }
    }

    /** An answer that would only queue is dropped. */
    private synchronized void send(BarrierReply reply) {
      if (hasRoom()) {
        replies.onNext(reply);
      }
    }
  }
}
