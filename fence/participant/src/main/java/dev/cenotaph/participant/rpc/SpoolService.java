package dev.cenotaph.participant.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.protocol.Refusals;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.KeepReply;
import dev.cenotaph.protocol.v1.KeepRequest;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.SpoolsGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.function.Predicate;

/** Keeps the refusals of the store's other nodes while they cannot reach the authority. */
public final class SpoolService extends SpoolsGrpc.SpoolsImplBase {
  private final String store;
  private final Predicate<String> isNode;
  private final LiveSpool spool;

  public SpoolService(String store, Predicate<String> isNode, LiveSpool spool) {
    this.store = store;
    this.isNode = isNode;
    this.spool = spool;
  }

  /** A batch that the audit log would reject would hold up this spool for ever. */
  @Override
  public void keep(KeepRequest request, StreamObserver<KeepReply> reply) {
    String caller = Callers.require(Role.NODE).name();
    if (!StoreSpec.storeOfNode(caller).equals(store)
        || !request.getBatchesList().stream().allMatch(batch -> answersFor(caller, batch))) {
      throw Status.PERMISSION_DENIED
          .withDescription("This node keeps only the own refusals of the nodes of " + store)
          .asRuntimeException();
    }
    for (RefusalBatch batch : request.getBatchesList()) {
      checkArgument(batch.getActionsCount() == 0, "Only refusals can be kept");
      Refusals.check(batch);
    }
    if (!spool.hasRoomForPeers()) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("The spool is half full")
          .asRuntimeException();
    }
    UnaryCalls.answer(
        spool.keep(request.getBatchesList()).thenApply(kept -> KeepReply.getDefaultInstance()),
        reply,
        error -> Status.UNAVAILABLE.withDescription(error.toString()));
  }

  private boolean answersFor(String caller, RefusalBatch batch) {
    return batch.getStore().equals(store)
        && (batch.getNode().equals(caller)
            || (batch.getAnsweredAgain()
                && isNode.test(batch.getNode())
                && StoreSpec.storeOfNode(batch.getNode()).equals(store)));
  }
}
