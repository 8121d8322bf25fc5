package dev.cenotaph.authority.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.service.AuthorityNode;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What store nodes call. */
public final class ParticipationService extends ParticipationGrpc.ParticipationImplBase {
  private final AuthorityNode node;
  private final Function<RefusalBatch, CompletableFuture<Void>> recorder;

  /** {@code recorder} puts refusals in the audit log. */
  public ParticipationService(
      AuthorityNode node, Function<RefusalBatch, CompletableFuture<Void>> recorder) {
    this.node = node;
    this.recorder = recorder;
  }

  @Override
  public StreamObserver<BarrierRequest> barrier(StreamObserver<BarrierReply> replies) {
    return new BarrierStream(
        node.barriers(),
        Callers.require(Role.NODE),
        (ServerCallStreamObserver<BarrierReply>) replies);
  }

  @Override
  public void start(StartRequest request, StreamObserver<StartReply> reply) {
    requireSelfOrGuest(request.getNode());
    requireShards(request.getShards());
    checkArgument(Levels.wellFormed(request.getRelease()), "A start must name its release");
    if (request.hasAddress()) {
      StartAddresses.check(request, Callers.overTls());
    }
    Replies.send(
        node.participants()
            .start(request)
            .thenApply(started -> started.toBuilder().setNowMs(System.currentTimeMillis()).build()),
        reply);
  }

  @Override
  public void confirm(Receipt receipt, StreamObserver<ReceiptReply> reply) {
    requireSpeaker(receipt);
    Replies.send(node.participants().confirm(receipt), reply);
  }

  @Override
  public void confirmAll(ReceiptBatch batch, StreamObserver<ReceiptReplies> reply) {
    var unused = Callers.require(Role.NODE);
    batch.getReceiptsList().forEach(this::requireSpeaker);
    Replies.send(node.participants().confirmAll(batch), reply);
  }

  @Override
  public void reportGuards(GuardReport report, StreamObserver<RecordReply> reply) {
    Grant caller = Callers.require(Role.NODE);
    if (report.getStoresCount() == 0
        || !report.getStoresList().stream()
            .allMatch(store -> hosts(caller, store.getName() + "-0"))) {
      throw Status.PERMISSION_DENIED
          .withDescription("Only a hub speaks for a store that the hubs serve")
          .asRuntimeException();
    }
    Replies.send(
        node.participants().report(report).thenApply(done -> RecordReply.getDefaultInstance()),
        reply);
  }

  private void requireSpeaker(Receipt receipt) {
    requireSelfOrGuest(receipt.getFrom().getNode());
    requireShards(receipt.getFrom().getShards());
  }

  @Override
  public void changeShard(ShardChangeRequest request, StreamObserver<ShardChangeReply> reply) {
    requireSelf(Callers.require(Role.NODE), request.getFrom().getNode());
    requireShards(request.getFrom().getShards());
    Replies.send(node.participants().changeShard(request), reply);
  }

  @Override
  public void head(HeadRequest request, StreamObserver<LogHead> reply) {
    Callers.require(Role.NODE);
    Replies.send(node.participants().head(), reply);
  }

  @Override
  public void record(RefusalBatch batch, StreamObserver<RecordReply> reply) {
    Grant caller = Callers.require(Role.NODE);
    // A node also ships the refusals that its store's other nodes have left in its spool.
    if (batch.getActionsCount() > 0) {
      requireSelf(caller, batch.getNode());
    }
    if (!hosts(caller, batch.getNode())) {
      requireOwnStore(caller.name(), batch.getStore());
    }
    requireOwnStore(batch.getNode(), batch.getStore());
    if (!batch.getNode().equals(caller.name())) {
      requireRegistered(batch.getStore(), batch.getNode());
    }
    Replies.send(recorder.apply(batch).thenApply(done -> RecordReply.getDefaultInstance()), reply);
  }

  private void requireSelfOrGuest(String speaker) {
    Grant caller = Callers.require(Role.NODE);
    if (!hosts(caller, speaker)) {
      requireSelf(caller, speaker);
    }
  }

  /** A member that has yet to hear of the store denies the hub, which then asks another. */
  private boolean hosts(Grant caller, String speaker) {
    return !caller.name().equals(speaker)
        && node.operations()
            .controls()
            .peek(view -> view.hosts(caller.name(), speaker))
            .orElse(false);
  }

  /** This member may only be behind. A denied batch stays in its spool, and is sent again. */
  private void requireRegistered(String store, String peer) {
    boolean registered =
        node.operations()
            .controls()
            .peek(view -> view.hasHad(store, peer))
            .orElseThrow(
                () -> Status.UNAVAILABLE.withDescription("Not caught up").asRuntimeException());
    if (!registered) {
      throw Status.PERMISSION_DENIED
          .withDescription("The registry has no node " + peer + ", so no other speaks for it")
          .asRuntimeException();
    }
  }

  private static void requireShards(int shards) {
    if (shards == 0) {
      throw Status.FAILED_PRECONDITION
          .withDescription("The node does not say how many shards its store has; upgrade it")
          .asRuntimeException();
    }
  }

  static void requireOwnStore(String node, String store) {
    if (!StoreSpec.storeOfNode(node).equals(store)) {
      throw Status.PERMISSION_DENIED
          .withDescription("Node " + node + " may speak only for its own store")
          .asRuntimeException();
    }
  }

  public static void requireSelf(Grant caller, String node) {
    if (!caller.name().equals(node)) {
      throw Status.PERMISSION_DENIED
          .withDescription("Node " + caller.name() + " may speak only as itself")
          .asRuntimeException();
    }
  }
}
