package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.store.v1.CopiesGrpc;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.SendReply;
import dev.cenotaph.store.v1.ValuePiece;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes other copies' messages to this node's, on the network's thread. */
final class CopiesService extends CopiesGrpc.CopiesImplBase {
  private final WritableCopies primaries;

  CopiesService(WritableCopies primaries) {
    this.primaries = primaries;
  }

  @Override
  public StreamObserver<CopyMessage> send(StreamObserver<SendReply> reply) {
    return receiver(
        null,
        () -> {
          reply.onNext(SendReply.getDefaultInstance());
          reply.onCompleted();
        });
  }

  @Override
  public StreamObserver<CopyMessage> follow(StreamObserver<CopyMessage> deliveries) {
    var call = new FollowCall((ServerCallStreamObserver<CopyMessage>) deliveries);
    return receiver(call, call::end);
  }

  @Override
  public void forward(ValuePiece piece, StreamObserver<SendReply> reply) {
    WritableCopy copy = primaries.of(piece.getShard());
    copy.context().peers().requireCopy(piece.getShard());
    UnaryCalls.answer(
        CompletableFuture.supplyAsync(() -> stage(copy, piece), Forwarder.FILES),
        reply,
        failure -> Status.UNAVAILABLE.withDescription(failure.getMessage()));
  }

  private static SendReply stage(WritableCopy copy, ValuePiece piece) {
    CopyIncarnation now = copy.current();
    checkState(!now.isFull(), "A disk is nearly full");
    Tombstones tombstones = now.store().fencing().heldTombstones().orElseThrow();
    Io.run(() -> copy.context().staging().forwarded().take(piece, tombstones));
    return SendReply.getDefaultInstance();
  }

  private StreamObserver<CopyMessage> receiver(@Nullable FollowCall follower, Runnable end) {
    return new StreamObserver<>() {
      private int shard;
      private @Nullable String caller;

      @Override
      public void onNext(CopyMessage message) {
        WritableCopy copy = primaries.of(message.getShard());
        if (caller == null) {
          shard = message.getShard();
          caller = copy.context().peers().requireCopy(shard);
        }
        if (message.getShard() != shard || !message.getFrom().getNode().equals(caller)) {
          throw Status.PERMISSION_DENIED
              .withDescription("A call carries one copy's messages, in the caller's own name")
              .asRuntimeException();
        }
        if (follower != null) {
          copy.current().link().followedBy(caller, follower);
        }
        copy.current().log().receive(message);
      }

      @Override
      public void onError(Throwable ended) {}

      @Override
      public void onCompleted() {
        end.run();
      }
    };
  }
}
