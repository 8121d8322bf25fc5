package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.WriteReply;
import io.grpc.CallOptions;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one value to a blob store from the caller's thread, a piece at a time. After a failure it
 * starts again at the shard's primary, under the same sender and id, until it has got no further
 * for one deadline.
 */
final class Upload {
  private static final long ID = 1;

  private final Supplier<Shard> owner;
  private final Consumer<Write> resending;
  private final Duration deadline;
  private final Write name;
  private final UploadValue value;
  private final Sendings sendings = new Sendings();
  private Route route;
  private PrimarySearch search;
  private Sender sender = Sendings.newSender();
  private int piecesSent;
  private @Nullable Deadline retryUntil;

  /** The value goes under the write's name. A value that cannot be read stores nothing. */
  Upload(Supplier<Shard> owner, Duration deadline, Write name, UploadValue value) {
    this.owner = owner;
    route = owner.get().route();
    resending = owner.get().resending();
    this.deadline = deadline;
    this.name = name;
    this.value = value;
    search = new PrimarySearch(route);
  }

  Outcome run() throws IOException, InterruptedException {
    Outcome outcome;
    do {
      if (!route.scope().owns(name.subject())) {
        route = owner.get().route();
        search = new PrimarySearch(route);
      }
      search.catchUp();
      Connection node = search.node();
      try {
        outcome = answered(node, send(node));
      } catch (StatusException e) {
        outcome = failed(node, e.getStatus());
      }
    } while (outcome == null);
    return outcome;
  }

  private WriteReply send(Connection node)
      throws IOException, InterruptedException, StatusException {
    BlockingClientCall<Mutation, WriteReply> call =
        ClientCalls.blockingClientStreamingCall(
            node.redialed(), RowsGrpc.getUploadMethod(), CallOptions.DEFAULT);
    try {
      Mutation.Builder piece = name.toMessage().toBuilder().setSender(sender).setId(ID);
      long total = 0;
      int index = 0;
      ByteString bytes;
      boolean open;
      do {
        bytes = value.piece(index++);
        total += bytes.size();
        if (total > Limits.BLOB_BYTES) {
          throw Status.INVALID_ARGUMENT
              .withDescription(Write.tooLarge(Limits.BLOB_BYTES))
              .asException();
        }
        Mutation message = piece.setValue(bytes).build();
        open = search.await(deadline, (timeout, unit) -> call.write(message, timeout, unit));
        piece.clear();
        if (open && index > piecesSent) {
          piecesSent = index;
          retryUntil = null;
        }
      } while (open && bytes.size() == UploadValue.PIECE_BYTES);
      // Until the stream's end is sent the node has no whole value, and so can store nothing.
      if (open) {
        if (sendings.sent()) {
          resending.accept(name);
        }
        sender = sender.toBuilder().setResent(true).build();
        call.halfClose();
      }
      WriteReply reply = search.await(deadline, call::read);
      if (reply == null || reply.getAcceptedCount() + reply.getRejectionsCount() == 0) {
        throw Status.INTERNAL.withDescription("the upload got no answer").asException();
      }
      return reply;
    } finally {
      call.cancel("The upload is over", null);
    }
  }

  /** Like {@link #failed}, this returns null if the value is to be sent again. */
  private @Nullable Outcome answered(Connection node, WriteReply reply)
      throws InterruptedException {
    if (reply.getRejectionsCount() == 0) {
      route.answered(node, search.choice());
      return Outcomes.ACCEPTED;
    }
    Rejection rejection = reply.getRejections(0);
    if (Sendings.asksForRestart(rejection)) {
      sendings.notReceived();
      sender = Sendings.restarted(sender, rejection);
      return pause(Duration.ZERO)
          ? null
          : new Outcome.Unreachable(Outcomes.describe(node.node(), rejection));
    }
    Outcome outcome = sendings.rejected(node.node(), rejection);
    return outcome != null || pause(search.failed(rejection))
        ? outcome
        : sendings.givenUp(Outcomes.of(node.node(), rejection));
  }

  private @Nullable Outcome failed(Connection node, Status status) throws InterruptedException {
    String detail = route.explain(Outcomes.describe(node.node(), status));
    if (Outcomes.barred(status) || status.getCode() == Status.Code.INVALID_ARGUMENT) {
      sendings.notReceived();
      return sendings.givenUp(new Outcome.Invalid(detail));
    }
    sendings.unanswered();
    if (route.closed()) {
      return sendings.givenUp(Outcomes.CLOSED);
    }
    if (PrimarySearch.mayPass(status) && pause(search.failed(status))) {
      return null;
    }
    return sendings.maybeStored() ? new Outcome.Unknown(detail) : new Outcome.Unreachable(detail);
  }

  /** Waits before another attempt, or returns false if there is to be none. */
  private boolean pause(Duration pause) throws InterruptedException {
    if (retryUntil == null) {
      retryUntil = Deadline.after(deadline.toNanos(), TimeUnit.NANOSECONDS);
    }
    if (route.closed() || !value.repeatable() || retryUntil.isExpired()) {
      return false;
    }
    TimeUnit.NANOSECONDS.sleep(pause.toNanos());
    return true;
  }
}
