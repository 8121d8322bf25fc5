package dev.cenotaph.protocol.rpc;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/**
 * Ends a call with the status that its handler threw, or with INVALID_ARGUMENT for an {@link
 * IllegalArgumentException}. gRPC alone would report both as UNKNOWN, with no cause.
 */
final class StatusErrors implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    try {
      return new Guarded<>(call, next.startCall(call, headers));
    } catch (StatusRuntimeException | IllegalArgumentException e) {
      close(call, e);
      return new ServerCall.Listener<>() {};
    }
  }

  private static void close(ServerCall<?, ?> call, RuntimeException e) {
    call.close(
        e instanceof StatusRuntimeException thrown
            ? thrown.getStatus()
            : Status.INVALID_ARGUMENT.withDescription(e.getMessage()),
        new Metadata());
  }

  private static final class Guarded<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;
    private boolean closed;
    private boolean cancelled;

    Guarded(ServerCall<Q, ?> call, ServerCall.Listener<Q> listener) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onMessage(Q message) {
      if (!closed && CheckedRequests.isRefused(call.getMethodDescriptor(), message)) {
        // The handler has not seen the request, and must let go of the call all the same.
        onCancel();
        closed = true;
        call.close(CheckedRequests.REFUSED, new Metadata());
      }
      guard(() -> delegate().onMessage(message));
    }

    @Override
    public void onCancel() {
      if (!cancelled) {
        cancelled = true;
        super.onCancel();
      }
    }

    @Override
    public void onComplete() {
      if (!cancelled) {
        super.onComplete();
      }
    }

    @Override
    public void onHalfClose() {
      guard(() -> delegate().onHalfClose());
    }

    private void guard(Runnable step) {
      if (closed) {
        return;
      }
      try {
        step.run();
      } catch (StatusRuntimeException | IllegalArgumentException e) {
        closed = true;
        close(call, e);
      }
    }
  }
}
