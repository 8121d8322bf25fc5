package dev.cenotaph.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Both ends of a call with one request and one reply, as futures. */
public final class UnaryCalls {
  private UnaryCalls() {}

  /** The future completes on a network thread. */
  public static <Q, R> CompletableFuture<R> call(
      Channel channel, MethodDescriptor<Q, R> method, Q request, Duration deadline) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    StreamObserver<R> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(R value) {
            reply.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            reply.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        };
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(deadline);
    // In the caller's context, the call would be cancelled with whatever request it is serving.
    Context.ROOT.run(
        () -> ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, observer));
    return reply;
  }

  /** Answers once there is a result. Call it before the handler returns. */
  public static <R> void answer(
      CompletableFuture<R> result, StreamObserver<R> reply, Function<Throwable, Status> statusOf) {
    // Without a handler, answering a caller that has given up throws.
    ((ServerCallStreamObserver<R>) reply).setOnCancelHandler(() -> {});
    result.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            reply.onNext(value);
            reply.onCompleted();
          } else {
            reply.onError(statusOf.apply(failure).asRuntimeException());
          }
        });
  }
}
