package dev.cenotaph.store.writable;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A response stream for a thread that blocks while the receiver has no room. */
final class Outbound<T> {
  /** A receiver whose disk hangs still answers pings, and would pin what is being sent for ever. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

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

  /** Throws if the receiver has gone, or has long taken nothing. */
  void send(T message) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (stream.isCancelled() || !stream.isReady()) {
      if (stream.isCancelled()) {
        throw Status.CANCELLED.asRuntimeException();
      }
      long leftNanos = deadline - System.nanoTime();
      if (leftNanos <= 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription("The receiver takes nothing")
            .asRuntimeException();
      }
      LockSupport.parkNanos(this, leftNanos);
    }
    stream.onNext(message);
  }
}
