package dev.cenotaph.store.api;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.v1.Row;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One value on its way out, read only as fast as the client takes it. All state belongs to {@link
 * #steps}, which runs one task at a time off the network threads.
 */
final class GetCall {
  static final int PIECE_BYTES = 256 << 10;

  private final ServerCallStreamObserver<Row> client;
  private final Executor steps;
  private @Nullable OpenRow open;
  private long sentBytes;
  private volatile boolean streaming;

  private GetCall(ServerCallStreamObserver<Row> client, Executor files) {
    this.client = client;
    steps = MoreExecutors.newSequentialExecutor(files);
  }

  static void serve(
      CompletableFuture<Optional<OpenRow>> row,
      ServerCallStreamObserver<Row> client,
      Executor files) {
    GetCall call = new GetCall(client, files);
    client.setOnReadyHandler(call::resume);
    client.setOnCancelHandler(call::resume);
    row.whenComplete(call::begin);
  }

  /** A small value that is in memory goes at once, which saves two changes of thread. */
  private void begin(Optional<OpenRow> found, @Nullable Throwable failure) {
    if (failure != null) {
      client.onError(Failure.status(failure));
    } else if (found.isEmpty()) {
      client.onCompleted();
    } else if (found.get().row().value() instanceof Value.InMemory value
        && value.size() <= Capacity.SMALL_BYTES) {
      client.onNext(Messages.head(found.get().row()).setValue(value.bytes()).build());
      client.onCompleted();
    } else {
      streaming = true;
      steps.execute(
          () -> {
            open = found.get();
            send();
          });
    }
  }

  private void resume() {
    if (streaming) {
      steps.execute(this::send);
    }
  }

  private void send() {
    OpenRow row = open;
    if (row == null) {
      return;
    }
    try {
      boolean whole = false;
      while (!whole && client.isReady()) {
        whole = sendPiece(row);
      }
      if (whole) {
        client.onCompleted();
      } else if (!client.isCancelled()) {
        return;
      }
    } catch (IOException e) {
      client.onError(Failure.status(e));
    }
    open = null;
    Io.run(row::close);
  }

  /** Says whether the piece was the last. */
  private boolean sendPiece(OpenRow row) throws IOException {
    long size = row.row().value().size();
    byte[] bytes = new byte[(int) Math.min(PIECE_BYTES, size - sentBytes)];
    if (row.value().readNBytes(bytes, 0, bytes.length) < bytes.length) {
      throw new EOFException("The value written at offset " + row.row().offset() + " is short");
    }
    Row.Builder piece = sentBytes == 0 ? Messages.head(row.row()) : Row.newBuilder();
    client.onNext(piece.setValue(UnsafeByteOperations.unsafeWrap(bytes)).build());
    sentBytes += bytes.length;
    return sentBytes == size;
  }
}
