package dev.cenotaph.authority.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.barriers.Barriers;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.rpc.ServedStream;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One store node's stream of barriers. While the node is not reading, no further request is taken
 * and its notices are merged into one. Notices come from another thread than requests.
 */
final class BarrierStream extends ServedStream<BarrierRequest, BarrierReply> {
  private static final int MAX_COPIES = 10_000;

  private final Barriers barriers;
  private final Grant caller;

  /** Ends the notices for each copy that has spoken on this stream. */
  private final Map<CopyId, Runnable> listening = new HashMap<>();

  private boolean ended;
  private @Nullable BarrierReply notice;
  private boolean requested;

  BarrierStream(Barriers barriers, Grant caller, ServerCallStreamObserver<BarrierReply> replies) {
    super(replies);
    this.barriers = barriers;
    this.caller = caller;
    replies.disableAutoRequest();
    replies.setOnReadyHandler(this::resume);
  }

  @Override
  protected void receive(BarrierRequest request) {
    ParticipationService.requireSelf(caller, request.getFrom().getNode());
    listen(CopyId.of(request.getFrom()));
    // Reading fences can take milliseconds, so it stays outside the lock that notices need.
    send(barriers.answer(request, this::offer));
  }

  @Override
  protected synchronized void onEnd() {
    ended = true;
    listening.values().forEach(Runnable::run);
  }

  private synchronized void listen(CopyId copy) {
    if (!ended && !listening.containsKey(copy)) {
      checkArgument(listening.size() < MAX_COPIES, "A stream serves at most %s copies", MAX_COPIES);
      listening.put(copy, barriers.listen(copy, this::offer));
    }
  }

  private synchronized void send(Optional<BarrierReply> answer) {
    answer.ifPresent(replies::onNext);
    requested = false;
    resume();
  }

  private synchronized void offer(BarrierReply latest) {
    notice = notice == null ? latest : notice.toBuilder().mergeFrom(latest).build();
    resume();
  }

  private synchronized void resume() {
    if (!hasRoom()) {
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
}
