package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.ListenFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;

/**
 * One group's running Ratis server. It cannot stand for election until the start-up gate allows
 * that.
 */
final class RatisServer implements Ballots.Voter, AutoCloseable {
  private static final int FORMAT = 1;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId groupId;
  private final RatisMachine machine;
  private final LogFolder logFolder;
  private final TermFile termFile;
  private final AtomicReference<?> pendingHandOver;
  private final RaftPortGuard guard;
  private final long termAtStart;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callIds = new AtomicLong();

  /** Whether Ratis has been told to hold no election. */
  private volatile boolean paused;

  private RatisServer(
      RaftServer server,
      RaftGroupId groupId,
      RatisMachine machine,
      LogFolder logFolder,
      RaftPortGuard guard)
      throws IOException {
    this.guard = guard;
    this.logFolder = logFolder;
    this.server = server;
    this.groupId = groupId;
    this.machine = machine;
    division = server.getDivision(groupId);
    termAtStart = term();
    termFile = new TermFile(division, logFolder, e -> machine.halt("save its term", e));
    RatisFields.replaceTermFile(division, termFile);
    pendingHandOver = RatisFields.pendingHandOver(division);
  }

  static RatisServer start(
      MemberConfig memberConfig, Machine state, StartupGate gate, AppliedIndex applied)
      throws IOException {
    checkPort(memberConfig);
    RaftTokens.present(memberConfig);
    claimFolder(memberConfig);
    Path segments = memberConfig.segments();
    DurableFiles.createFolder(segments);
    LogFolder logFolder = new LogFolder(segments);
    RatisMachine machine = new RatisMachine(memberConfig, state, logFolder, applied);
    machine.load();
    RaftLogFiles log = new RaftLogFiles(memberConfig.folder());
    log.mend(applied.position());
    new RaftMetaFiles(segments)
        .mend(
            memberConfig.config().name(),
            () -> Comparators.max(log.last(), applied.position()).term());
    // Ratis uses these members only until its log names some, but refuses others than last time's.
    Files.deleteIfExists(segments.resolve("raft-meta.bootstrap"));
    Membership list = memberConfig.members();
    RaftPortGuard guard = new RaftPortGuard(memberConfig, gate, machine, new LogRest(applied));
    RaftGroupId groupId = RaftGroupId.valueOf(memberConfig.groupId());
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(memberConfig.config().name()))
            .setGroup(
                RaftGroup.valueOf(
                    groupId,
                    memberConfig.raftPeers(
                        list,
                        Stream.concat(
                                list.names().stream(), Stream.of(memberConfig.config().name()))
                            .distinct()
                            .toList())))
            .setStateMachine(machine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.properties(memberConfig, memberConfig.storage()))
            .setParameters(RatisSettings.parameters(memberConfig, guard))
            .build();
    server.start();
    // Ratis makes the folder anew when it formats it.
    DurableFiles.sync(segments.resolve(".."));
    RatisServer started = new RatisServer(server, groupId, machine, logFolder, guard);
    guard.protect(started);
    started.pause();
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
      throw ListenFailure.of(memberConfig.config().bind(), port, e);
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

  /**
   * Makes the member a follower with a fresh election timer, in this term or its own if that is
   * higher. Ratis has no call for that, but does it on a vote request. This one shows an empty log,
   * and names whoever has the member's vote already, or else the member itself. It does nothing
   * while the log leaves the member out of the group.
   */
  void followFrom(long term) throws IOException {
    if (!mayVote()) {
      return;
    }
    RaftPeerId votedFor = division.getRaftLog().loadMetadata().getVotedFor();
    boolean voted = term <= term() && !votedFor.toString().isEmpty();
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(requestFrom(voted ? votedFor : server.getId()))
            .setCandidateTerm(Math.max(term, term()))
            .build());
  }

  /**
   * To be called often once the start-up gate is open. Ratis closes a server that stands while its
   * log leaves it out of the group, so such a member is held back as well.
   *
   * @param isNew whether only the log can seat this node. The voters of the start always include
   *     it, and Ratis goes back to those while it replaces a log or installs a snapshot
   */
  void allowStanding(boolean wanted, boolean isNew) throws IOException {
    RaftConfiguration now = division.getRaftConf();
    boolean allowed =
        wanted
            && names(now.getCurrentPeers()).contains(server.getId().toString())
            && !(isNew && now.getLogEntryIndex() == RaftLog.INVALID_LOG_INDEX);
    guard.allowStanding(allowed);
    if (!allowed) {
      pause();
    } else if (paused) {
      resume();
    }
  }

  private boolean seated(String node) {
    return names(division.getRaftConf().getCurrentPeers()).contains(node);
  }

  /** The sets of which Raft needs a majority, by this log. There are two during a change. */
  List<Set<String>> voters() {
    RaftConfiguration now = division.getRaftConf();
    return Stream.of(names(now.getCurrentPeers()), names(now.getPreviousPeers()))
        .filter(all -> !all.isEmpty())
        .toList();
  }

  private static Set<String> names(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
  }

  /** Whether Ratis would consider this node's request for a vote. See {@link Ballots}. */
  boolean considers(String candidate) {
    return mayVote() && seated(candidate);
  }

  @Override
  public boolean enterUnpledged(long term) throws IOException {
    if (term <= termAtStart) {
      return false;
    }
    if (!mayVote() || !seated(server.getId().toString())) {
      boolean later = term > term();
      if (later) {
        logFolder.saveBallot(term);
      }
      return later;
    }
    followFrom(term);
    RaftStorageMetadata saved = division.getRaftLog().loadMetadata();
    return saved.getTerm() == term && saved.getVotedFor().toString().isEmpty();
  }

  @Override
  public boolean hearsLeader() {
    return division.getInfo().isLeader() || guard.hearsLeader();
  }

  /**
   * Leaves a term unless there is a leader to disturb, and returns whether the member is beyond it.
   * If so, the log has all that it will ever acknowledge to that term's leader.
   */
  boolean leave(long spentTerm) {
    return guard.betweenAppends(
        () -> {
          if (term() <= spentTerm && !hearsLeader()) {
            followFrom(spentTerm + 1);
          }
          return term() > spentTerm;
        });
  }

  Duration leaderSilence() {
    return guard.leaderSilence();
  }

  /** Ratis allows that only to a follower whose log reaches into its present term. */
  boolean canStandAtOnce() {
    return stands() && division.getInfo().isFollower() && last().term() == term();
  }

  /** Stands with no timer and no pre-vote, as if its leader had handed over to it. */
  void standAtOnce() {
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(requestFrom(leader().map(RaftPeerId::valueOf).orElse(server.getId())))
            .setLeaderLastEntry(TermIndexProto.newBuilder().setTerm(term()))
            .build();
    var unused =
        guard.betweenAppends(
            () ->
                canStandAtOnce()
                    && server.startLeaderElection(request).getServerReply().getSuccess());
  }

  private RaftRpcRequestProto.Builder requestFrom(RaftPeerId member) {
    return RaftRpcRequestProto.newBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId))
        .setRequestorId(member.toByteString())
        .setReplyId(server.getId().toByteString());
  }

  /** Whether the member would stand in an election. */
  boolean stands() {
    return running() && !paused;
  }

  private boolean mayVote() {
    return running() && !division.getInfo().isListener();
  }

  /** A server that starts outside its group has no timer and no vote until a leader lets it run. */
  private boolean running() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
  }

  private void pause() throws IOException {
    if (stands()) {
      server.leaderElectionManagement(
          LeaderElectionManagementRequest.newPause(clientId, server.getId(), groupId, 0));
      paused = true;
    }
  }

  private void resume() throws IOException {
    paused = false;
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

  /** The nodes that get the log, but count toward no majority. */
  Set<String> listeners() {
    return names(division.getRaftConf().getCurrentPeers(RaftPeerRole.LISTENER));
  }

  /** Makes these the group's nodes, if this member leads and no other change is under way. */
  CompletableFuture<Void> configure(List<RaftPeer> voters, List<RaftPeer> listeners)
      throws IOException {
    return server
        .setConfigurationAsync(
            new SetConfigurationRequest(
                clientId, server.getId(), groupId, callIds.incrementAndGet(), voters, listeners))
        .thenAccept(RatisServer::requireSuccess);
  }

  /** Has another member win an election at once, if this one leads. Calls must not overlap. */
  CompletableFuture<Void> handOver(String heir, Duration patience) throws IOException {
    return server
        .transferLeadershipAsync(
            new TransferLeadershipRequest(
                clientId,
                server.getId(),
                groupId,
                callIds.incrementAndGet(),
                RaftPeerId.valueOf(heir),
                patience.toMillis()))
        // One that fails at once stays pending, and the leader then refuses writes (RATIS-2834).
        .whenComplete((reply, failure) -> pendingHandOver.set(null))
        .thenAccept(RatisServer::requireSuccess);
  }

  private static void requireSuccess(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw Deadlines.unavailable(String.valueOf(reply.getException()));
    }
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

  <T> T betweenCommands(Supplier<T> reader) {
    return machine.betweenCommands(reader);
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

  /** How far a majority has synced the log without this member, or -1 unless it leads. */
  long syncedByOthers() {
    long[] matched = division.getInfo().getFollowerMatchIndices();
    int majority = matched == null ? 1 : (matched.length + 1) / 2 + 1;
    if (matched == null || matched.length < majority) {
      return -1;
    }
    Arrays.sort(matched);
    return matched[matched.length - majority];
  }

  long commitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  /** The end of the log, synced or not. It blocks while the log's queue is full. */
  @Override
  public LogPosition last() {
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

  /** See {@link TermFile#cover}. */
  void saveTerm(long term) {
    Io.run(() -> termFile.cover(term));
  }

  /** After most failures Ratis closes its server or its log, and leaves the process running. */
  boolean alive() {
    return division.getInfo().isAlive() && division.getRaftLog().isOpened();
  }

  @Override
  public void close() throws IOException {
    machine.expectClose();
    division.close();
    hangUp();
    server.close();
  }

  /** Ratis waits 3 s on each connection to a silent member, unless its thread is interrupted. */
  private void hangUp() {
    Thread closer =
        new Thread(
            () -> {
              Thread.currentThread().interrupt();
              redial();
            },
            "hang-up");
    closer.start();
    Uninterruptibles.joinUninterruptibly(closer);
  }
}
