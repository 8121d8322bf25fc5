package dev.cenotaph.store.writable;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.locks.LockSupport;

/** A response stream for a thread that blocks while the receiver has no room. */
final class Outbound<T> {
  private final ServerCallStreamObserver<T> stream;

  Outbound(ServerCallStreamObserver<T> stream) {
    this.stream = stream;
  }

  /** Starts the thread that sends. To be called before the call's handler returns. */
  void start(Runnable sending) {
    Thread sender = new Thread(sending, "replica-seed");
    sender.setDaemon(true);
    stream.setOnReadyHandler(() -> LockSupport.unpark(sender));
    stream.setOnCancelHandler(() -> LockSupport.unpark(sender));
    sender.start();
  }

  /** Throws if the receiver has gone. */
  void send(T message) {
    while (stream.isCancelled() || !stream.isReady()) {
      if (stream.isCancelled()) {
        throw Status.CANCELLED.asRuntimeException();
      }
      LockSupport.park(this);
    }
    stream.onNext(message);
  }
}
