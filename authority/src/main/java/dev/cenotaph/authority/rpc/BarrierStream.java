package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.service.Barriers;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One store node's stream of barriers. While the node is not reading, no further request is taken
 * and only the latest notice is kept. Notices come from another thread than requests.
 */
final class BarrierStream implements StreamObserver<BarrierRequest> {
  private final Barriers barriers;
  private final Grant caller;
  private final ServerCallStreamObserver<BarrierReply> replies;
  private final Runnable stopListening;
  private @Nullable BarrierReply notice;
  private boolean requested;
  private boolean ended;

  BarrierStream(Barriers barriers, Grant caller, ServerCallStreamObserver<BarrierReply> replies) {
    this.barriers = barriers;
    this.caller = caller;
    this.replies = replies;
    replies.disableAutoRequest();
    replies.setOnReadyHandler(this::resume);
    replies.setOnCancelHandler(this::end);
    stopListening = barriers.listen(caller.name(), this::offer);
  }

  @Override
  public void onNext(BarrierRequest request) {
    try {
      ParticipationService.requireSelf(caller, request.getFrom().getNode());
      // Reading fences can take milliseconds, so it stays outside the lock that notices need.
      send(barriers.answer(request));
    } catch (StatusRuntimeException | IllegalArgumentException e) {
      // The server closes the call, and no notice may follow that.
      end();
      throw e;
    }
  }

  @Override
  public void onError(Throwable cause) {
    end();
  }

  @Override
  public void onCompleted() {
    end();
    replies.onCompleted();
  }

  private synchronized void send(Optional<BarrierReply> answer) {
    answer.ifPresent(replies::onNext);
    requested = false;
    resume();
  }

  private synchronized void offer(BarrierReply latest) {
    notice = latest;
    resume();
  }

  private synchronized void resume() {
    if (ended || !replies.isReady()) {
      return;
    }
    if (notice != null) {
      replies.onNext(notice);
      notice = null;
    }
    if (!requested) {
      requested = true;
      replies.request(1);
    }
  }

  private synchronized void end() {
    ended = true;
    stopListening.run();
  }
}
