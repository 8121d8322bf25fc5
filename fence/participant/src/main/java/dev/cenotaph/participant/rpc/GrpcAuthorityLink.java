package dev.cenotaph.participant.rpc;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.barrier.NodeRounds;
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
import dev.cenotaph.protocol.v1.ActiveHolds;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.HoldsAsked;
import dev.cenotaph.protocol.v1.HoldsGrpc;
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
import io.micrometer.core.instrument.MeterRegistry;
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

  private final ClusterMap cluster;
  private final Function<NodeSpec, Member> connect;

  private final String self;
  private final boolean secondAgent;
  private final NodeAddress address;
  private final @Nullable SharedBarriers shared;

  /** The authority's members in the order of their list. */
  private volatile List<Member> members = List.of();

  private volatile long membersVersion;
  private boolean closed;
  private volatile ObjIntConsumer<BarrierReply> listener = (reply, member) -> {};

  private volatile Grants grants = new Grants(List.of());

  public GrpcAuthorityLink(NodeConfig config, NetworkThread thread, MeterRegistry meters) {
    this(config, thread, meters, null);
  }

  /** For one of a node's copies, whose barriers join the node's once those are wanted. */
  public GrpcAuthorityLink(
      NodeConfig config,
      NetworkThread thread,
      MeterRegistry meters,
      @Nullable SharedBarriers shared) {
    this.shared = shared;
    self = config.self().identity();
    secondAgent = config.self().standby();
    address =
        config.self().address().toBuilder().setZone(Strings.nullToEmpty(config.zone())).build();
    cluster = config.cluster();
    Function<NodeSpec, ManagedChannel> dial = Channels.peers(config, thread);
    connect = node -> new Member(node, dial.apply(node), meters);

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
    return members.size();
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
        new HashMap<>(Maps.uniqueIndex(members, member -> member.spec.name()));
    List<Member> next = new ArrayList<>();
    for (String name : now.names()) {
      Member kept = spare.remove(name);
      next.add(kept == null ? connect.apply(now.locate(name, cluster)) : kept);
    }

    for (int i = 0; i < next.size(); i++) {
      next.get(i).number = i;
    }
    members = List.copyOf(next);
    membersVersion = now.version();
    spare.values().forEach(Member::close);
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
  public CompletionStage<ActiveHolds> activeHolds(int member, HoldsAsked asked) {
    return members.get(member).call(HoldsGrpc.getListActiveMethod(), asked);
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
    members.forEach(Member::close);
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
    private final NodeSpec spec;
    private final ManagedChannel channel;
    private final BarrierCall own;
    private volatile NodeRounds.@Nullable Seat seat;
    private volatile int number;
    private boolean gone;

    Member(NodeSpec spec, ManagedChannel channel, MeterRegistry meters) {
      this.spec = spec;
      this.channel = channel;
      own = new BarrierCall(spec.name(), channel, meters, this::receive);
    }

    void send(BarrierRequest request) {
      if (seat == null && shared != null && shared.areWanted()) {
        join(shared);
      }

      NodeRounds.Seat taken = seat;
      if (taken == null) {
        own.send(request);
      } else {
        taken.send(request);
      }
    }

    private synchronized void join(SharedBarriers node) {
      if (!gone) {
        own.end();
        seat = node.seat(spec, this::receive);
      }
    }

    private void receive(BarrierReply reply) {
      if (reply.hasTokens()) {
        learn(reply.getTokens());
      }
      listener.accept(reply, number);
    }

    <Q, R> CompletionStage<R> call(MethodDescriptor<Q, R> method, Q request) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        own.mayReconnect();
      }
      return UnaryCalls.call(channel, method, request, CALL_DEADLINE);
    }

    synchronized void close() {
      gone = true;
      channel.shutdownNow();
      if (shared != null && seat != null) {
        shared.leave(spec, seat);
      }
    }
  }
}
