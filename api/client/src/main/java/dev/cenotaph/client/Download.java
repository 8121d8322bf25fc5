package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.CallOptions;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one value to the caller's thread, as fast as that takes it. After a takeover it reads the
 * value again, and goes on only if that begins with exactly the bytes already passed on. So the
 * caller gets one whole value or an error, even if the row has been replaced meanwhile.
 */
final class Download {
  private final Supplier<Shard> owner;
  private final Duration deadline;
  private final GetRequest request;
  private final OutputStream to;
  private Route route;
  private PrimarySearch search;
  private long passedBytes;
  private @Nullable Deadline retryUntil;

  /** Of the bytes passed on. It is null for a shard's only copy, which has no successor. */
  private final @Nullable MessageDigest passed;

  /** The deadline is for each piece, so that a large value can take as long as it needs. */
  Download(Supplier<Shard> owner, Duration deadline, GetRequest request, OutputStream to) {
    this.owner = owner;
    route = owner.get().readRoute();
    this.deadline = deadline;
    this.request = request;
    this.to = to;
    search = new PrimarySearch(route);
    passed = route.copies().size() > 1 ? sha256() : null;
  }

  /** Returns false if there is no such row. */
  boolean run() throws IOException, InterruptedException {
    while (true) {
      if (!route.scope().covers(request)) {
        route = owner.get().readRoute();
        search = new PrimarySearch(route);
      }
      search.catchUp();
      Connection node = search.node();
      try {
        boolean found = read(node);
        route.answered(node, search.choice());
        return found;
      } catch (StatusException e) {
        Status status = node.failure(e.getStatus()).getStatus();
        if (retryUntil == null) {
          retryUntil = Deadline.after(deadline.toNanos(), TimeUnit.NANOSECONDS);
        }
        boolean resumable = passed != null || passedBytes == 0;
        if (!resumable
            || !PrimaryCall.repeats(route, search.node(), status)
            || retryUntil.isExpired()) {
          throw PrimaryCall.lastFailure(route, status);
        }
        TimeUnit.NANOSECONDS.sleep(search.failed(status).toNanos());
      }
    }
  }

  private boolean read(Connection node) throws IOException, InterruptedException, StatusException {
    BlockingClientCall<?, Row> call =
        ClientCalls.blockingV2ServerStreamingCall(
            node.redialed(), RowsGrpc.getGetMethod(), CallOptions.DEFAULT, request);
    try {
      MessageDigest again = passedBytes > 0 ? sha256() : null;
      long toSkip = passedBytes;
      boolean found = false;
      Row piece;
      while ((piece = search.await(deadline, call::read)) != null) {
        found = true;
        ByteString bytes = piece.getValue();
        if (again != null) {
          int skipped = (int) Math.min(toSkip, bytes.size());
          again.update(bytes.substring(0, skipped).asReadOnlyByteBuffer());
          bytes = bytes.substring(skipped);
          toSkip -= skipped;
          if (toSkip > 0) {
            continue;
          }
          requireSame(again);
          again = null;
        }
        pass(bytes);
      }
      if (toSkip > 0) {
        throw changed();
      }
      return found;
    } finally {
      call.cancel("The download is over", null);
    }
  }

  private void pass(ByteString bytes) throws IOException {
    bytes.writeTo(to);
    passedBytes += bytes.size();
    retryUntil = null;
    if (passed != null) {
      passed.update(bytes.asReadOnlyByteBuffer());
    }
  }

  private void requireSame(MessageDigest again) {
    if (passed == null || !MessageDigest.isEqual(soFar(passed), again.digest())) {
      throw changed();
    }
  }

  private static RuntimeException changed() {
    return Status.UNAVAILABLE
        .withDescription("The row changed while a takeover interrupted its download; ask again")
        .asRuntimeException();
  }

  private static byte[] soFar(MessageDigest digest) {
    try {
      return ((MessageDigest) digest.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("This JVM's SHA-256 cannot be copied", e);
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}
