package dev.cenotaph.authority.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.barriers.Barriers;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.rpc.ServedStream;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.CopyRound;
import dev.cenotaph.protocol.v1.Incarnation;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One store node's stream of barriers. While the node is not reading, no further request is taken
 * and each copy's notices are merged into one. Notices come from other threads than requests.
 */
final class BarrierStream extends ServedStream<BarrierRequest, BarrierReply> {
  private static final int MAX_COPIES = 10_000;

  /** That of a copy which sends rounds of its own. */
  private static final long NO_SEAT = 0;

  /** A copy's latest seat, and what ends its notices. */
  private record Listening(long seat, Runnable end) {}

  private final Barriers barriers;
  private final Grant caller;
  private final Executor network = NetworkThread.current();
  private final Map<CopyId, Listening> listening = new HashMap<>();
  private final Map<Long, BarrierReply> notices = new HashMap<>();
  private boolean ended;
  private boolean requested;

  BarrierStream(Barriers barriers, Grant caller, ServerCallStreamObserver<BarrierReply> replies) {
    super(replies);
    this.barriers = barriers;
    this.caller = caller;
    replies.disableAutoRequest();
    replies.setOnReadyHandler(this::resume);
  }

  /** Reading fences can take milliseconds, so answers are made outside the notices' lock. */
  @Override
  protected void receive(BarrierRequest request) {
    ParticipationService.requireSelf(caller, request.getFrom().getNode());
    if (request.getCopiesCount() == 0) {
      listen(request.getFrom(), NO_SEAT);
      send(barriers.answer(request, noticesTo(NO_SEAT)).stream().toList());
      return;
    }

    checkArgument(request.getCopiesCount() <= MAX_COPIES, "A round has too many copies");
    for (CopyRound each : request.getCopiesList()) {
      checkArgument(each.getSeat() != NO_SEAT, "A seat's number starts at 1");
      ParticipationService.requireSelf(caller, each.getOwn().getFrom().getNode());
      listen(each.getOwn().getFrom(), each.getSeat());
    }
    send(barriers.answerEach(request, this::noticesTo));
  }

  @Override
  protected synchronized void onEnd() {
    ended = true;
    listening.values().forEach(each -> each.end.run());
  }

  private synchronized void listen(Incarnation from, long seat) {
    CopyId copy = CopyId.of(from);
    Listening before = listening.get(copy);
    if (ended || (before != null && before.seat >= seat)) {
      return;
    }

    if (before != null) {
      before.end.run();
    }
    listening.put(copy, new Listening(seat, barriers.listen(copy, noticesTo(seat))));
    checkArgument(listening.size() <= MAX_COPIES, "A stream serves at most %s copies", MAX_COPIES);
  }

  private synchronized void send(List<BarrierReply> answers) {
    answers.forEach(replies::onNext);
    requested = false;
    resume();
  }

  private Consumer<BarrierReply> noticesTo(long seat) {
    return notice -> offer(seat, notice);
  }

  /** One sync of the marks ends the wait of many copies, whose notices then leave together. */
  private synchronized void offer(long seat, BarrierReply latest) {
    boolean first = notices.isEmpty();
    notices.merge(seat, latest, (older, newer) -> older.toBuilder().mergeFrom(newer).build());
    if (seat == NO_SEAT) {
      resume();
    } else if (first) {
      network.execute(this::resume);
    }
  }

  private synchronized void resume() {
    if (!hasRoom()) {
      return;
    }

    BarrierReply alone = notices.remove(NO_SEAT);
    if (alone != null) {
      replies.onNext(alone);
    }
    if (!notices.isEmpty()) {
      BarrierReply.Builder all = BarrierReply.newBuilder();
      notices.forEach(
          (seat, own) -> all.addCopies(CopyReply.newBuilder().setSeat(seat).setOwn(own)));
      notices.clear();
      replies.onNext(all.build());
    }

    if (!requested) {
      requested = true;
      replies.request(1);
    }
  }
}
