package dev.cenotaph.store.primary;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** A response stream for a thread that blocks while the receiver has no room. */
final class Outbound<T> {
  private static final int PIECE_BYTES = 512 << 10;

  private final ServerCallStreamObserver<T> stream;

  Outbound(ServerCallStreamObserver<T> stream) {
    this.stream = stream;
  }

  /** Starts the thread that sends. To be called before the call's handler returns. */
  void start(Runnable sending) {
    Thread sender = new Thread(sending, "replica-feed");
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

  /** Sends a file in pieces, at least one. */
  void sendFile(Path file, Function<ByteString, T> message) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] piece;
      do {
        piece = in.readNBytes(PIECE_BYTES);
        send(message.apply(UnsafeByteOperations.unsafeWrap(piece)));
      } while (piece.length == PIECE_BYTES);
    }
  }
}
