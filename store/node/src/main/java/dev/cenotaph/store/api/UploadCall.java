package dev.cenotaph.store.api;

import com.google.common.util.concurrent.MoreExecutors;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.protocol.v1.WriteReply;
import dev.cenotaph.store.Upload;
import dev.cenotaph.store.Write;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One value on its way in. A piece is asked for only when the one before it is staged. All state
 * belongs to {@link #steps}, which runs one task at a time off the network threads.
 */
final class UploadCall implements StreamObserver<Mutation> {
  /** An upload keeps up to a value in memory before it opens a file, and a piece beside that. */
  static final int HELD_BYTES = Limits.VALUE_BYTES + (256 << 10);

  private final Requests requests;
  private final ServerCallStreamObserver<WriteReply> client;
  private final Executor steps;
  private final Claim room;
  private final BooleanSupplier tokenStands = Callers.standing();
  private @Nullable Upload started;
  private Mutation first = Mutation.getDefaultInstance();
  private boolean ended;

  UploadCall(
      Requests requests, ServerCallStreamObserver<WriteReply> client, Executor files, Claim room) {
    this.requests = requests;
    this.client = client;
    this.room = room;
    steps = MoreExecutors.newSequentialExecutor(files);
    client.disableAutoRequest();
    client.setOnCancelHandler(() -> step(this::end));
    client.request(1);
  }

  @Override
  public void onNext(Mutation piece) {
    room.waitForCaller(false);
    step(() -> append(piece));
  }

  @Override
  public void onError(Throwable cancelled) {
    step(this::end);
  }

  @Override
  public void onCompleted() {
    step(this::submit);
  }

  private void append(Mutation piece) throws IOException {
    if (started == null) {
      first = piece.toBuilder().clearValue().build();
      if (!piece.hasSender()) {
        throw new IllegalArgumentException(Messages.NO_SENDER);
      }
      if (piece.getGeneration() < 0) {
        turnAway(Messages.GENERATION_TOO_HIGH);
        return;
      }
      if (piece.getDelete()) {
        throw new IllegalArgumentException("An upload cannot delete");
      }
      Ids.subject(piece.getSubject());
      Ids.key(piece.getKey());
      TurnedAway futile = requests.router().againstUpload(piece.getSubject());
      if (futile != null) {
        turnAway(futile);
        return;
      }
      Upload value =
          requests
              .router()
              .holding(piece.getSubject())
              .upload(piece.getSubject(), piece.getGeneration());
      if (!room.tryHold(HELD_BYTES, Size.LARGE)) {
        value.close();
        turnAway(Messages.turnedAway(TurnedAway.Cause.OVERLOADED, "Too many uploads are open"));
        return;
      }
      started = value;
    }
    if (started.append(piece.getValue())) {
      room.waitForCaller(true);
      client.request(1);
    } else {
      turnAway(requests.tooLarge());
    }
  }

  private void submit() throws IOException {
    if (started == null) {
      throw new IllegalArgumentException("An upload needs a first message that names the row");
    }
    Write write = Write.of(first.getId(), first, started.finish(), first.getSender());
    end();
    SingleWrite.submit(requests, tokenStands, write).thenAccept(this::answer);
  }

  private void turnAway(TurnedAway why) {
    end();
    answer(Optional.of(requests.turnAway(why)));
  }

  private void answer(Optional<Rejection> rejection) {
    WriteReply.Builder reply = WriteReply.newBuilder();
    rejection
        .map(rejected -> explain(rejected).toBuilder().setId(first.getId()))
        .ifPresentOrElse(
            reply::addRejections, () -> reply.addAccepted(first.getId()).addAccepted(1));
    client.onNext(reply.build());
    client.onCompleted();
  }

  private Rejection explain(Rejection rejection) {
    return rejection.hasTurnedAway()
        ? rejection.toBuilder()
            .setTurnedAway(requests.router().explain(rejection.getTurnedAway(), first.getSubject()))
            .build()
        : rejection;
  }

  private void end() {
    ended = true;
    if (started != null) {
      Upload value = started;
      started = null;
      room.waitForCaller(false);
      value.close();
    }
  }

  private void step(Io.Action action) {
    steps.execute(
        () -> {
          try {
            if (!ended) {
              action.run();
            }
          } catch (Upload.NoRoom e) {
            turnAway(
                Messages.turnedAway(TurnedAway.Cause.OVERLOADED, String.valueOf(e.getMessage())));
          } catch (IOException | RuntimeException e) {
            client.onError(Failure.status(e));
            end();
          }
        });
  }
}
