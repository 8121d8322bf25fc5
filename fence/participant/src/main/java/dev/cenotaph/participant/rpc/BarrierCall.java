package dev.cenotaph.participant.rpc;

import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream of barriers to one member, which is opened again when it breaks. For one loop. */
final class BarrierCall {
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ManagedChannel channel;
  private final RoundTrips roundTrips;
  private final Consumer<BarrierReply> listener;
  private @Nullable ClientCallStreamObserver<BarrierRequest> stream;
  private volatile boolean broken = true;
  private long triedAt = System.nanoTime() - RECONNECT_NANOS;

  BarrierCall(
      String member,
      ManagedChannel channel,
      MeterRegistry meters,
      Consumer<BarrierReply> listener) {
    this.channel = channel;
    this.listener = listener;
    roundTrips =
        new RoundTrips(
            meters.timer("cenotaph.barrier.round.trip", "member", member), System::nanoTime);
  }

  void send(BarrierRequest request) {
    boolean opened = broken && mayReconnect();
    if (opened) {
      broken = false;
      roundTrips.abandon();
      stream =
          (ClientCallStreamObserver<BarrierRequest>)
              ParticipationGrpc.newStub(channel).barrier(new Replies());
    }

    // A request that would only queue is dropped; the barrier asks again.
    if (stream != null && !broken && (opened || stream.isReady())) {
      roundTrips.sending(request.getRound());
      stream.onNext(request);
    }
  }

  /** Has the channel dial at once, unless it was told to only just now. */
  boolean mayReconnect() {
    long now = System.nanoTime();
    if (now - triedAt < RECONNECT_NANOS) {
      return false;
    }
    triedAt = now;
    channel.resetConnectBackoff();
    return true;
  }

  /** Ends the stream, and so its notices. */
  void end() {
    if (stream != null && !broken) {
      stream.onCompleted();
    }
    stream = null;
  }

  private final class Replies implements StreamObserver<BarrierReply> {
    @Override
    public void onNext(BarrierReply reply) {
      roundTrips.answered(reply.getRound());
      listener.accept(reply);
    }

    @Override
    public void onError(Throwable error) {
      broken = true;
    }

    @Override
    public void onCompleted() {
      broken = true;
    }
  }
}
