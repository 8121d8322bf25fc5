package dev.cenotaph.authority.rpc;

import com.google.common.base.Ascii;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.NodeActionReply;
import dev.cenotaph.protocol.v1.NodeActionsGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Audits what operators asked of store nodes, each under the name of the node that reports it. */
public final class NodeActionsService extends NodeActionsGrpc.NodeActionsImplBase {
  private final Function<Action, CompletableFuture<Void>> recorder;

  public NodeActionsService(Function<Action, CompletableFuture<Void>> recorder) {
    this.recorder = recorder;
  }

  @Override
  public void record(NodeAction request, StreamObserver<NodeActionReply> reply) {
    String node = Callers.require(Role.NODE).name();
    if (request.getKind() == NodeAction.Kind.UNRECOGNIZED || request.getKindValue() == 0) {
      throw Status.INVALID_ARGUMENT.withDescription("Unknown kind of action").asRuntimeException();
    }
    Action action =
        Action.of(Ascii.toLowerCase(request.getKind().name()) + "_requested", request.getBy())
            .store(request.getStore())
            .with("node", node)
            .at(request.getAtMs())
            .once(node + "/" + request.getId());
    Replies.send(
        recorder.apply(action).thenApply(done -> NodeActionReply.getDefaultInstance()), reply);
  }
}
