package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.WriteReply;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Streams one value to a blob store from the caller's thread, a piece at a time. */
final class Upload {
  private static final int PIECE_BYTES = 256 << 10;

  private final Connection connection;
  private final long timeoutNanos;

  /** Until the stream's end is sent the node has no whole value, and so can store nothing. */
  private boolean finished;

  Upload(Connection connection, Duration timeout) {
    this.connection = connection;
    timeoutNanos = timeout.toNanos();
  }

  /** Sends {@code value} under the write's name. A value that cannot be read stores nothing. */
  Outcome run(Write name, InputStream value) throws IOException, InterruptedException {
    BlockingClientCall<Mutation, WriteReply> call =
        ClientCalls.blockingClientStreamingCall(
            connection.redialed(), RowsGrpc.getUploadMethod(), CallOptions.DEFAULT);
    try {
      Mutation.Builder piece = name.toMessage().toBuilder();
      long total = 0;
      byte[] bytes;
      boolean open;
      do {
        bytes = value.readNBytes(PIECE_BYTES);
        total += bytes.length;
        if (total > Limits.BLOB_BYTES) {
          return new Outcome.Invalid(Write.tooLarge(Limits.BLOB_BYTES));
        }
        piece.setValue(ByteString.copyFrom(bytes));
        open = call.write(piece.build(), timeoutNanos, TimeUnit.NANOSECONDS);
        piece.clear();
      } while (open && bytes.length == PIECE_BYTES);
      if (open) {
        finished = true;
        call.halfClose();
      }
      return outcome(call.read(timeoutNanos, TimeUnit.NANOSECONDS));
    } catch (StatusException e) {
      return failed(e.getStatus());
    } catch (TimeoutException e) {
      return failed(Status.DEADLINE_EXCEEDED);
    } finally {
      call.cancel("The upload is over", null);
    }
  }

  private Outcome outcome(@Nullable WriteReply reply) {
    if (reply != null && reply.getRejectionsCount() > 0) {
      return Outcomes.of(connection.node(), reply.getRejections(0));
    }
    return reply != null && reply.getAcceptedCount() > 0
        ? Outcomes.ACCEPTED
        : failed(Status.INTERNAL.withDescription("the upload got no answer"));
  }

  private Outcome failed(Status status) {
    String detail = Outcomes.describe(connection.node(), status);
    if (Outcomes.barred(status) || status.getCode() == Status.Code.INVALID_ARGUMENT) {
      return new Outcome.Invalid(detail);
    }
    return finished ? new Outcome.Unknown(detail) : new Outcome.Unreachable(detail);
  }
}
