package dev.cenotaph.authority.replication;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.rpc.Callers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLSession;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards a Raft port. It lets in only the other members' votes, appends, snapshots and hand-overs,
 * and only as far as the {@link StartupGate} allows. Ratis's client and admin services are shut
 * out.
 */
final class RaftPortGuard implements ServerInterceptor {
  private static final Logger LOG = LoggerFactory.getLogger(RaftPortGuard.class);
  private static final Set<String> METHODS =
      Set.of(
          RaftServerProtocolServiceGrpc.getRequestVoteMethod().getFullMethodName(),
          RaftServerProtocolServiceGrpc.getStartLeaderElectionMethod().getFullMethodName(),
          RaftServerProtocolServiceGrpc.getAppendEntriesMethod().getFullMethodName(),
          RaftServerProtocolServiceGrpc.getInstallSnapshotMethod().getFullMethodName());

  /** Above the longest election timeout. */
  private static final Duration LEADER_SILENT_AFTER = Duration.ofSeconds(1);

  private final MemberConfig member;
  private final Ballots ballots = new Ballots();
  private final RaftTokens tokens;
  private final StartupGate gate;
  private final RatisMachine machine;
  private final LogRest rest;

  /**
   * Ratis checks an append's term under its lock but adds the entries after it, so it could vote in
   * between on a log without them, and still acknowledge them.
   */
  private final Object logChanges = new Object();

  /** The transfer in progress. Any earlier one has lost its files, and must not finish. */
  private String snapshotId = "";

  private volatile boolean mayStand;
  private volatile long leaderHeardAt = System.nanoTime();
  private volatile @Nullable RatisServer server;

  RaftPortGuard(MemberConfig member, StartupGate gate, RatisMachine machine, LogRest rest) {
    this.member = member;
    tokens = new RaftTokens(member.grants());
    this.gate = gate;
    this.machine = machine;
    this.rest = rest;
  }

  void protect(RatisServer started) {
    server = started;
  }

  boolean hearsLeader() {
    return leaderSilence().compareTo(LEADER_SILENT_AFTER) < 0;
  }

  Duration leaderSilence() {
    return Duration.ofNanos(System.nanoTime() - leaderHeardAt);
  }

  <T> T betweenAppends(Io.Call<T> work) {
    synchronized (logChanges) {
      return Io.call(work);
    }
  }

  void allowStanding(boolean allowed) {
    mayStand = allowed;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!METHODS.contains(call.getMethodDescriptor().getFullMethodName())
        || !fromMember(call, headers)) {
      call.close(Status.PERMISSION_DENIED.withDescription("Members' Raft only"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    RaftSockets.trust(call);
    if (server == null || !gate.polled()) {
      call.close(Status.UNAVAILABLE.withDescription("This member is starting"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    ServerCall<Q, R> replies = new Replies<>(call);
    return new Requests<>(replies, next.startCall(replies, headers));
  }

  private boolean fromMember(ServerCall<?, ?> call, Metadata headers) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    List<String> others = member.others();
    return session == null
        ? tokens.sender(headers).filter(others::contains).isPresent()
        : others.stream().anyMatch(other -> Callers.mayBe(session, other));
  }

  private boolean admits(Object request) {
    if (request instanceof RequestVoteRequestProto vote) {
      return vote.getPreVote()
          ? gate.mayFavour(lastOf(vote))
          : ballots.allow(candidateOf(vote), vote.getCandidateTerm())
              && gate.admitVote(candidateOf(vote), vote.getCandidateTerm(), lastOf(vote));
    }
    if (request instanceof AppendEntriesRequestProto append) {
      return follows(append.getLeaderTerm());
    }
    if (request instanceof InstallSnapshotRequestProto install) {
      if (!follows(install.getLeaderTerm())) {
        return false;
      }
      if (!rest.begin(running().log())) {
        LOG.warn(
            "The {} group refuses a snapshot for now, since it is still writing or applying its log",
            member.group());
        return false;
      }
      SnapshotChunkProto chunk = install.getSnapshotChunk();
      if (chunk.getRequestIndex() == 0 && machine.prepareToReceive()) {
        snapshotId = chunk.getRequestId();
      }
      return chunk.getRequestId().equals(snapshotId);
    }
    return mayStand;
  }

  /** No call is let in before there is one. */
  private RatisServer running() {
    return requireNonNull(server);
  }

  private boolean follows(long term) {
    if (!gate.mayFollow(term) || term < ballots.term()) {
      return false;
    }
    if (term >= running().term()) {
      leaderHeardAt = System.nanoTime();
    }
    return true;
  }

  private static String candidateOf(RequestVoteRequestProto vote) {
    return vote.getServerRequest().getRequestorId().toStringUtf8();
  }

  private static LogPosition lastOf(RequestVoteRequestProto vote) {
    TermIndexProto entry = vote.getCandidateLastEntry();
    return entry.getTerm() == 0
        ? LogPosition.NONE
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  /** Whether {@link Ballots} grants an admitted request that Ratis would ignore. */
  private boolean grantsItself(RequestVoteRequestProto vote) {
    RatisServer voter = running();
    String candidate = candidateOf(vote);
    if (voter.considers(candidate) || !member.members().intended().contains(candidate)) {
      return false;
    }
    return vote.getPreVote()
        ? Ballots.favour(voter, lastOf(vote))
        : Io.call(() -> ballots.cast(voter, candidate, vote.getCandidateTerm(), lastOf(vote)));
  }

  private static RequestVoteReplyProto granted(RequestVoteRequestProto vote) {
    RaftRpcRequestProto asked = vote.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(asked.getRequestorId())
                .setReplyId(asked.getReplyId())
                .setRaftGroupId(asked.getRaftGroupId())
                .setCallId(asked.getCallId())
                .setSuccess(true))
        .build();
  }

  @SuppressWarnings("unchecked")
  private <Q> Q amended(Q request) {
    if (!(request instanceof AppendEntriesRequestProto append)) {
      return request;
    }
    // A heartbeat that names no entry would commit entry 0, even if ours is another leader's.
    if ((append.getEntriesCount() == 0 && !append.hasPreviousLog())
        || !rest.mayCommit(append.getLeaderCommit())) {
      append = append.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
    }
    // Any other append would start the election timer of a server that began outside its group.
    return (Q) (mayStand ? append : append.toBuilder().setInitializing(true).build());
  }

  private final class Requests<Q, R> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, R> call;
    private boolean ended;

    Requests(ServerCall<Q, R> call, ServerCall.Listener<Q> ratis) {
      super(ratis);
      this.call = call;
    }

    @Override
    public void onMessage(Q request) {
      if (request instanceof AppendEntriesRequestProto append
          && append.getEntriesCount() == 0
          && !ended
          && admits(request)) {
        delegate().onMessage(amended(request));
        return;
      }
      synchronized (logChanges) {
        try {
          if (!ended) {
            judge(request);
          }
        } finally {
          rest.end();
        }
      }
    }

    @SuppressWarnings("unchecked")
    private void judge(Q request) {
      if (!admits(request)) {
        ended = true;
        call.close(Status.UNAVAILABLE.withDescription("Not admitted now"), new Metadata());
      } else if (request instanceof RequestVoteRequestProto vote && grantsItself(vote)) {
        ended = true;
        call.sendHeaders(new Metadata());
        call.sendMessage((R) granted(vote));
        call.close(Status.OK, new Metadata());
      } else {
        delegate().onMessage(amended(request));
      }
    }

    /** This is where gRPC runs a unary call, such as a vote. */
    @Override
    public void onHalfClose() {
      synchronized (logChanges) {
        if (!ended) {
          delegate().onHalfClose();
        }
      }
    }
  }

  private final class Replies<Q, R> extends SimpleForwardingServerCall<Q, R> {
    Replies(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void sendMessage(R reply) {
      if (reply instanceof RequestVoteReplyProto vote) {
        running().saveTerm(vote.getTerm());
        // A candidate ignores a voter that shows an empty log. The gate makes that needless, and
        // it would leave one surviving disk unable to win. Only the member list may end a node,
        // since
        // a newcomer can stand by an entry that a later leader has dropped.
        super.sendMessage((R) vote.toBuilder().clearLastEntry().clearShouldShutdown().build());
        return;
      }
      if (reply instanceof AppendEntriesReplyProto append) {
        running().saveTerm(append.getTerm());
        machine.awaitSynced(append.getMatchIndex());
      }
      super.sendMessage(reply);
    }
  }
}
