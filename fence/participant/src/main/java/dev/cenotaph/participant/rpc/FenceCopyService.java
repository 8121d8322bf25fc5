package dev.cenotaph.participant.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.FenceCopyGrpc;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.FenceCopyRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows the node's copy of the fence log to a recovery of the authority. Every store node's gRPC
 * server must offer it, as a recovery refuses to go on without a node that it cannot ask.
 */
public final class FenceCopyService extends FenceCopyGrpc.FenceCopyImplBase {
  private static final long MAX_FENCES = 8192;

  private final ClusterMap cluster;
  private final Grants grants;
  private final Supplier<@Nullable Participant> current;

  /** {@code current} gives the node's newest participant, or null before the first. */
  public FenceCopyService(
      ClusterMap cluster, Grants grants, Supplier<@Nullable Participant> current) {
    this.cluster = cluster;
    this.grants = grants;
    this.current = current;
  }

  @Override
  public void read(FenceCopyRequest request, StreamObserver<FenceCopyReply> reply) {
    Callers.requireAuthority(cluster);
    checkArgument(request.getAfter() >= 0, "The position is out of range");
    Participant participant = current.get();
    if (participant == null) {
      throw Status.ABORTED.withDescription("It is loading its fences").asRuntimeException();
    }
    long limit = Math.min(MAX_FENCES, Integer.toUnsignedLong(request.getMaxFences()));
    FenceCopyReply copy = participant.fenceCopy(request.getAfter(), limit);
    boolean survey = request.equals(FenceCopyRequest.getDefaultInstance());
    reply.onNext(survey ? copy.toBuilder().setTokenList(grants.tokenList()).build() : copy);
    reply.onCompleted();
  }
}
