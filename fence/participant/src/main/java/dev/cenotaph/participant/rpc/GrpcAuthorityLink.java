package dev.cenotaph.participant.rpc;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** An {@link AuthorityLink} over gRPC, with one connection and barrier stream for each member. */
public final class GrpcAuthorityLink implements AuthorityLink, AutoCloseable {
  private static final Duration CALL_DEADLINE = Duration.ofSeconds(10);
  private static final long CLOSE_WAIT_MS = 200;
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClusterMap cluster;
  private final Function<NodeSpec, Member> connect;
  private final @Nullable Member relay;
  private final String self;
  private final boolean secondAgent;
  private final NodeAddress address;

  /** The authority's members in the order of their list, and then the relay. */
  private volatile List<Member> members = List.of();

  private volatile int authorityNodes;
  private volatile long membersVersion;
  private boolean closed;
  private volatile ObjIntConsumer<BarrierReply> listener = (reply, member) -> {};

  private volatile Grants grants = new Grants(List.of());

  public GrpcAuthorityLink(NodeConfig config, NetworkThread thread, MeterRegistry meters) {
    self = config.self().identity();
    secondAgent = config.self().standby();
    address =
        config.self().address().toBuilder().setZone(Strings.nullToEmpty(config.zone())).build();
    cluster = config.cluster();
    Function<NodeSpec, ManagedChannel> dial = Channels.peers(config, thread);
    connect =
        node ->
            new Member(
                node.name(),
                dial.apply(node),
                meters.timer("cenotaph.barrier.round.trip", "member", node.name()));
    relay = config.relay() == null ? null : connect.apply(cluster.node(config.relay()));
    renumber(Membership.configured(cluster));
  }

  /**
   * Has these learn each token list that a barrier's reply carries, before the reply counts. The
   * link also shares their member list.
   */
  public synchronized void keepCurrent(Grants nodeGrants) {
    nodeGrants.learn(grants.tokenList());
    nodeGrants.authority().learn(grants.authority().list());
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
  public long membersVersion() {
    return membersVersion;
  }

  @Override
  public void follow(MemberList heard) {
    KnownMembers known = grants.authority();
    known.learn(heard);
    if (known.list().getVersion() > membersVersion) {
      renumber(new Membership(known.list()));
    }
  }

  private synchronized void renumber(Membership now) {
    if (closed) {
      return;
    }
    Map<String, Member> spare =
        new HashMap<>(Maps.uniqueIndex(members.subList(0, authorityNodes), member -> member.name));
    List<Member> next = new ArrayList<>();
    for (String name : now.names()) {
      Member kept = spare.remove(name);
      next.add(kept == null ? connect.apply(now.locate(name, cluster)) : kept);
    }
    authorityNodes = next.size();
    if (relay != null) {
      next.add(relay);
    }
    for (int i = 0; i < next.size(); i++) {
      next.get(i).number = i;
    }
    members = List.copyOf(next);
    membersVersion = now.version();
    spare.values().forEach(gone -> gone.channel.shutdownNow());
  }

  @Override
  public boolean hasRelay() {
    return relay != null;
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
        .send(version == 0 ? request : request.toBuilder().setTokensVersion(version).build());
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
  public CompletionStage<ReceiptReplies> confirmAll(int member, ReceiptBatch batch) {
    return members.get(member).call(ParticipationGrpc.getConfirmAllMethod(), batch);
  }

  @Override
  public CompletionStage<RecordReply> reportGuards(int member, GuardReport report) {
    return members.get(member).call(ParticipationGrpc.getReportGuardsMethod(), report);
  }

  @Override
  public CompletionStage<ShardChangeReply> changeShard(int member, ShardChangeRequest request) {
    return members.get(member).call(ParticipationGrpc.getChangeShardMethod(), request);
  }

  @Override
  public CompletionStage<AttestReply> attest(int member, Attestation request) {
    return members
        .get(member)
        .call(
            WitnessGrpc.getAttestMethod(), request.toBuilder().setSecondAgent(secondAgent).build());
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
    synchronized (this) {
      closed = true;
    }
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
    private final String name;
    private final ManagedChannel channel;
    private final RoundTrips roundTrips;
    private volatile @Nullable ClientCallStreamObserver<BarrierRequest> stream;
    private volatile int number;
    private volatile boolean broken = true;
    private long triedAt = System.nanoTime() - RECONNECT_NANOS;

    Member(String name, ManagedChannel channel, Timer roundTrip) {
      this.name = name;
      roundTrips = new RoundTrips(roundTrip, System::nanoTime);
      this.channel = channel;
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

      @Override
      public void onNext(BarrierReply reply) {
        roundTrips.answered(reply.getRound());
        if (reply.hasTokens() && !Member.this.equals(relay)) {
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
