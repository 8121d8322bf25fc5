package dev.cenotaph.protocol.rpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.function.BooleanSupplier;

/**
 * A call that ends at the first message in either direction after its token is revoked. Its handler
 * sees a cancellation, and whatever it still sends is dropped.
 */
final class RevocableCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  private final BooleanSupplier stands;
  private volatile boolean revoked;
  private volatile boolean tookRequest;
  private boolean replied;
  private boolean closed;

  RevocableCall(ServerCall<Q, R> call, BooleanSupplier stands) {
    super(call);
    this.stands = stands;
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!revoked) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public synchronized void sendMessage(R message) {
    if (allowed()) {
      replied = true;
      super.sendMessage(message);
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    if (!revoked) {
      closed = true;
      super.close(status, trailers);
    }
  }

  /**
   * Reports a revoked call as not ready, so that a handler that sends while there is room stops.
   */
  @Override
  public boolean isReady() {
    return !revoked && super.isReady();
  }

  @Override
  public boolean isCancelled() {
    return revoked || super.isCancelled();
  }

  ServerCall.Listener<Q> guard(ServerCall.Listener<Q> handler) {
    return new SimpleForwardingServerCallListener<>(handler) {
      @Override
      public void onMessage(Q message) {
        if (allowed()) {
          tookRequest = true;
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (allowed()) {
          super.onHalfClose();
        }
      }

      @Override
      public void onComplete() {
        if (revoked) {
          super.onCancel();
        } else {
          super.onComplete();
        }
      }
    };
  }

  private boolean allowed() {
    if (!revoked && stands.getAsBoolean()) {
      return true;
    }
    synchronized (this) {
      if (!revoked && !closed) {
        revoked = true;
        super.close(ending().withDescription("The token was revoked"), new Metadata());
      }
    }
    return false;
  }

  /**
   * A client takes UNAUTHENTICATED before any reply to mean that none of its writes was read. So a
   * stream that may have stored some just breaks, and the client learns why when it calls again.
   */
  private Status ending() {
    boolean streamsRequests = !getMethodDescriptor().getType().clientSendsOneMessage();
    return streamsRequests && tookRequest && !replied ? Status.UNAVAILABLE : Status.UNAUTHENTICATED;
  }
}
