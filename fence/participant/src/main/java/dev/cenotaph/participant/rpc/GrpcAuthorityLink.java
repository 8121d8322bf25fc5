package dev.cenotaph.participant.rpc;

import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.TokenList;
import dev.cenotaph.protocol.v1.WitnessGrpc;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@link AuthorityLink} over gRPC, with one connection and barrier stream for each member. */
public final class GrpcAuthorityLink implements AuthorityLink, AutoCloseable {
  private static final Duration CALL_DEADLINE = Duration.ofSeconds(10);
  private static final long CLOSE_WAIT_MS = 200;
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int authorityNodes;
  private final String self;
  private final NodeAddress address;
  private final List<Member> members;
  private volatile ObjIntConsumer<BarrierReply> listener = (reply, member) -> {};

  private volatile Grants grants = new Grants(List.of());

  public GrpcAuthorityLink(NodeConfig config, NetworkThread thread, MeterRegistry meters) {
    self = config.self().identity();
    address = config.self().address();
    authorityNodes = config.cluster().authority().size();
    Function<NodeSpec, ManagedChannel> dial = Channels.peers(config, thread);
    members =
        Stream.concat(
                config.cluster().authority().stream(),
                Stream.ofNullable(config.relay()).map(config.cluster()::node))
            .map(
                node ->
                    new Member(
                        dial.apply(node),
                        meters.timer("cenotaph.barrier.round.trip", "member", node.name())))
            .toList();
  }

  /** Has these learn each token list that a barrier's reply carries, before the reply counts. */
  public synchronized void keepCurrent(Grants nodeGrants) {
    nodeGrants.learn(grants.tokenList());
    grants = nodeGrants;
  }

  private synchronized void learn(TokenList tokens) {
    grants.learn(tokens);
  }

  @Override
  public int members() {
    return authorityNodes;
  }

  @Override
  public boolean hasRelay() {
    return members.size() > authorityNodes;
  }

  @Override
  public void listen(ObjIntConsumer<BarrierReply> newListener) {
    listener = newListener;
  }

  @Override
  public void barrier(int member, BarrierRequest request) {
    long version = grants.tokenList().getVersion();
    members
        .get(member)
        .send(
            member, version == 0 ? request : request.toBuilder().setTokensVersion(version).build());
  }

  @Override
  public CompletionStage<StartReply> start(int member, StartRequest request) {
    StartRequest.Builder introduced = request.toBuilder().setRelease(Levels.THIS_RELEASE);
    // A guest has no address of its own.
    if (request.getNode().equals(self)) {
      introduced.setAddress(address);
    }
    return members.get(member).call(ParticipationGrpc.getStartMethod(), introduced.build());
  }

  @Override
  public CompletionStage<ReceiptReply> confirm(int member, Receipt receipt) {
    return members.get(member).call(ParticipationGrpc.getConfirmMethod(), receipt);
  }

  @Override
  public CompletionStage<ShardChangeReply> changeShard(int member, ShardChangeRequest request) {
    return members.get(member).call(ParticipationGrpc.getChangeShardMethod(), request);
  }

  @Override
  public CompletionStage<AttestReply> attest(int member, Attestation request) {
    return members.get(member).call(WitnessGrpc.getAttestMethod(), request);
  }

  @Override
  public CompletionStage<LogHead> head(int member) {
    HeadRequest request = HeadRequest.getDefaultInstance();
    return members.get(member).call(ParticipationGrpc.getHeadMethod(), request);
  }

  @Override
  public CompletionStage<RecordReply> record(int member, RefusalBatch batch) {
    return members.get(member).call(ParticipationGrpc.getRecordMethod(), batch);
  }

  @Override
  public void close() {
    members.forEach(member -> member.channel.shutdownNow());
    // Closing a TLS connection takes further turns of the network thread, which is stopped next.
    try {
      for (Member member : members) {
        member.channel.awaitTermination(CLOSE_WAIT_MS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Member {
    private final ManagedChannel channel;
    private final RoundTrips roundTrips;
    private volatile @Nullable ClientCallStreamObserver<BarrierRequest> stream;
    private volatile boolean broken = true;
    private long triedAt = System.nanoTime() - RECONNECT_NANOS;

    Member(ManagedChannel channel, Timer roundTrip) {
      roundTrips = new RoundTrips(roundTrip, System::nanoTime);
      this.channel = channel;
    }

    void send(int number, BarrierRequest request) {
      boolean opened = broken && mayReconnect();
      if (opened) {
        broken = false;
        roundTrips.abandon();
        stream =
            (ClientCallStreamObserver<BarrierRequest>)
                ParticipationGrpc.newStub(channel).barrier(new Replies(number));
      }
      ClientCallStreamObserver<BarrierRequest> current = stream;
      // A request that would only queue is dropped; the barrier asks again.
      if (current != null && !broken && (opened || current.isReady())) {
        roundTrips.sending(request.getRound());
        current.onNext(request);
      }
    }

    <Q, R> CompletionStage<R> call(MethodDescriptor<Q, R> method, Q request) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        mayReconnect();
      }
      return UnaryCalls.call(channel, method, request, CALL_DEADLINE);
    }

    private boolean mayReconnect() {
      long now = System.nanoTime();
      if (now - triedAt < RECONNECT_NANOS) {
        return false;
      }
      triedAt = now;
      channel.resetConnectBackoff();
      return true;
    }

    private final class Replies implements StreamObserver<BarrierReply> {
      private final int number;

      Replies(int number) {
        this.number = number;
      }

      @Override
      public void onNext(BarrierReply reply) {
        roundTrips.answered(reply.getRound());
        if (reply.hasTokens() && number < authorityNodes) {
          learn(reply.getTokens());
        }
        listener.accept(reply, number);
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
}
