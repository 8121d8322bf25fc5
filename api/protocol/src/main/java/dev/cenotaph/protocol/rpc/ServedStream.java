package dev.cenotaph.protocol.rpc;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/**
 * A server's end of a two-way stream whose replies may come from other threads than its requests.
 * No reply may follow the call's end, so a subclass sends one under this object's lock, and only
 * while it {@link #hasRoom}.
 */
public abstract class ServedStream<Q, R> implements StreamObserver<Q> {
  protected final ServerCallStreamObserver<R> replies;
  private boolean ended;

  protected ServedStream(StreamObserver<R> replies) {
    this.replies = (ServerCallStreamObserver<R>) replies;
    this.replies.setOnCancelHandler(this::end);
  }

  /** Throwing a status or an {@link IllegalArgumentException} ends the call with it. */
  protected abstract void receive(Q request);

  /** Called under the lock, and possibly more than once. */
  protected void onEnd() {}

  protected final synchronized boolean hasRoom() {
    return !ended && replies.isReady();
  }

  @Override
  public final void onNext(Q request) {
    try {
      receive(request);
    } catch (StatusRuntimeException | IllegalArgumentException e) {
      end();
      throw e;
    }
  }

  @Override
  public final void onError(Throwable cause) {
    end();
  }

  @Override
  public final void onCompleted() {
    end();
    replies.onCompleted();
  }

  private synchronized void end() {
    ended = true;
    onEnd();
  }
}
