package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;

/**
 * One group's running Ratis server. It cannot stand for election until the start-up gate allows
 * that.
 */
final class RatisServer implements AutoCloseable {
  private static final int FORMAT = 1;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId groupId;
  private final RatisMachine machine;
  private final LogFolder logFolder;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();

  private RatisServer(
      RaftServer server, RaftGroupId groupId, RatisMachine machine, LogFolder logFolder)
      throws IOException {
    this.logFolder = logFolder;
    this.server = server;
    this.groupId = groupId;
    this.machine = machine;
    division = server.getDivision(groupId);
  }

  static RatisServer start(
      MemberConfig memberConfig, Machine state, StartupGate gate, AppliedIndex applied)
      throws IOException {
    checkPort(memberConfig);
    RaftTokens.present(memberConfig);
    UUID id =
        UUID.nameUUIDFromBytes(
            (memberConfig.config().cluster().id() + "/" + memberConfig.group()).getBytes(UTF_8));
    Path storage = claimFolder(memberConfig).resolve("log");
    Path segments = storage.resolve(id.toString()).resolve("current");
    DurableFiles.createFolder(segments);
    LogFolder logFolder = new LogFolder(segments);
    RatisMachine machine = new RatisMachine(memberConfig, state, logFolder, applied);
    machine.load();
    new RaftLogFiles(memberConfig.folder()).mend(applied.position());
    RaftGroupId groupId = RaftGroupId.valueOf(id);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(memberConfig.config().name()))
            .setGroup(RaftGroup.valueOf(groupId, members(memberConfig)))
            .setStateMachine(machine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.properties(memberConfig, storage))
            .setParameters(
                RatisSettings.parameters(
                    memberConfig, new RaftPortGuard(memberConfig, gate, machine, logFolder)))
            .build();
    server.start();
    // Ratis makes the folder anew when it formats it.
    DurableFiles.sync(segments.resolve(".."));
    RatisServer started = new RatisServer(server, groupId, machine, logFolder);
    server.leaderElectionManagement(
        LeaderElectionManagementRequest.newPause(started.clientId, server.getId(), groupId, 0));
    // A recovered snapshot is of a term that the member has never been in.
    started.followFrom(started.last().term());
    return started;
  }

  /** Checks that the port is free first, because Ratis would end the process with a stack trace. */
  private static void checkPort(MemberConfig memberConfig) throws IOException {
    InetAddress bind = InetAddress.getByName(memberConfig.config().bind());
    int port = RatisSettings.port(memberConfig);
    try (ServerSocket probe = new ServerSocket()) {
      probe.bind(new InetSocketAddress(bind, port));
    } catch (IOException e) {
      throw new IOException(
          "Cannot listen on " + memberConfig.config().bind() + ":" + port + "; is the port in use?",
          e);
    }
  }

  static Path claimFolder(MemberConfig memberConfig) throws IOException {
    Path stamp = memberConfig.folder().resolve("format");
    String expected = "format " + FORMAT + " of cluster " + memberConfig.config().cluster().id();
    if (!Files.exists(stamp)) {
      DurableFiles.createFolder(memberConfig.folder());
      DurableFiles.replace(stamp, expected.getBytes(UTF_8));
    }
    String found = Files.readString(stamp);
    if (!found.equals(expected)) {
      throw new IOException(memberConfig.folder() + " holds " + found + ", not " + expected);
    }
    return memberConfig.folder();
  }

  private static List<RaftPeer> members(MemberConfig memberConfig) {
    return memberConfig.config().cluster().authority().stream()
        .map(
            node ->
                RaftPeer.newBuilder()
                    .setId(node.name())
                    .setAddress(memberConfig.address(node))
                    .build())
        .toList();
  }

  /**
   * Makes the member a follower with a fresh election timer, in this term or its own if that is
   * higher. Ratis has no call for that, but does it on a vote request. This one shows an empty log,
   * and names whoever has the member's vote already, or else the member itself.
   */
  void followFrom(long term) throws IOException {
    RaftPeerId votedFor = division.getRaftLog().loadMetadata().getVotedFor();
    boolean voted = term <= term() && !votedFor.toString().isEmpty();
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId))
                    .setRequestorId((voted ? votedFor : server.getId()).toByteString())
                    .setReplyId(server.getId().toByteString()))
            .setCandidateTerm(Math.max(term, term()))
            .build());
  }

  void allowStanding() throws IOException {
    server.leaderElectionManagement(
        LeaderElectionManagementRequest.newResume(clientId, server.getId(), groupId, 0));
    // A member whose timer ran out while it could not stand is a candidate that holds no election.
    if (division.getInfo().isCandidate()) {
      followFrom(0);
    }
  }

  /** Appends a command if this member leads. It blocks while the log's queue is full. */
  CompletableFuture<ByteString> append(ByteString command) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(callIds.incrementAndGet())
            .setMessage(RatisMachine.message(command))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    // The server's method of this name would hand the request to a pool and wait for it.
    return ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(request)
        .thenApply(
            reply -> {
              if (!reply.isSuccess()) {
                throw Deadlines.unavailable(server.getId() + " does not lead");
              }
              return RatisMachine.bytes(reply.getMessage().getContent());
            });
  }

  /** Drops the connections to the others. gRPC may wait two minutes to redial one that failed. */
  void redial() {
    for (RaftPeer peer : division.getGroup().getPeers()) {
      if (!peer.getId().equals(server.getId())) {
        ((GrpcServicesImpl) server.getServerRpc()).getProxies().resetProxy(peer.getId());
      }
    }
  }

  void saveTo(Path folder) throws IOException {
    machine.saveTo(folder);
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  /** Whether this member leads and has applied an entry of its own term. */
  boolean leads() {
    return division.getInfo().isLeader() && division.getInfo().isLeaderReady();
  }

  Optional<String> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  long commitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  /** The end of the log, synced or not. It blocks while the log's queue is full. */
  LogPosition last() {
    TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    return Comparators.max(
        entry == null ? LogPosition.NONE : new LogPosition(entry.getTerm(), entry.getIndex()),
        snapshot == null
            ? LogPosition.NONE
            : new LogPosition(snapshot.getTerm(), snapshot.getIndex()));
  }

  /**
   * A position that no synced entry is beyond, for when the log in this folder is closed. It is the
   * log's true end, unless the files have lost entries. Any later position might be one that nobody
   * can reach.
   */
  LogPosition boundOfLog(Path folder) throws IOException {
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    LogPosition end = new RaftLogFiles(folder).last();
    if (snapshot != null) {
      end = Comparators.max(end, new LogPosition(snapshot.getTerm(), snapshot.getIndex()));
    }
    long synced = division.getRaftLog().getFlushIndex();
    return end.index() >= synced ? end : new LogPosition(term(), synced);
  }

  /** Halts if the member has entered a term that it could not save, as a candidate may have. */
  void syncTerm() {
    logFolder.trySyncTerm(term());
  }

  /** After most failures Ratis closes its server or its log, and leaves the process running. */
  boolean alive() {
    return division.getInfo().isAlive() && division.getRaftLog().isOpened();
  }

  @Override
  public void close() throws IOException {
    machine.expectClose();
    server.close();
  }
}
