package dev.cenotaph.authority.replication;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Sleepers;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileChunkReader;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test provokes a fault of Ratis 3.3.1 in a real server. The test plays the other members. */
@Timeout(value = 3, unit = MINUTES)
class RatisFaultsTest {
  private static final String LOG_WORKER = "SegmentedRaftLogWorker.runWorker";
  private static final String CALL_LEAVES = "GrpcServicesImpl.sendRequest";
  private static final int SNAPSHOT_INDEX = 10;

  @TempDir Path root;
  private Cluster cluster;
  private MemberConfig config;
  private ManagedChannel leader;
  private final ListMachine machine = new ListMachine();

  /** The replies, and the failures of calls. */
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

  @BeforeEach
  void connect() {
    cluster = new Cluster(root, 3);
    config = cluster.fenceConfig(0);
    RaftTokens.present(cluster.fenceConfig(1));
    leader =
        NettyChannelBuilder.forTarget(config.address(config.config().self()))
            .usePlaintext()
            .build();
  }

  @AfterEach
  void close() {
    CodeInjectionForTesting.remove(LOG_WORKER);
    CodeInjectionForTesting.remove(CALL_LEAVES);
    leader.shutdownNow();
    cluster.close();
  }

  /** RATIS-2761: a candidate saves beside a vote, with no lock in common. */
  @Test
  void twoSavesAtOnceLeaveTheLaterTerm() throws Exception {
    try (RatisServer member = start()) {
      CyclicBarrier together = new CyclicBarrier(2);
      for (long term = 2; term < 200; term += 2) {
        long earlier = term;
        CompletableFuture<Void> candidate =
            CompletableFuture.runAsync(() -> save(member, together, earlier, "authority-0"));
        save(member, together, term + 1, "authority-1");
        candidate.join();
        assertThat(termFile()).contains("term=" + (term + 1), "votedFor=authority-1");
      }
    }
  }

  @Test
  void aLateSaveTakesBackNoTermAndNoVote() throws Exception {
    try (RatisServer member = start()) {
      member.log().persistMetadata(RaftStorageMetadata.valueOf(5, null));
      member.log().persistMetadata(ballot(5, "authority-1"));

      member.log().persistMetadata(ballot(4, "authority-0"));
      member.log().persistMetadata(RaftStorageMetadata.valueOf(5, null));

      assertThat(termFile()).contains("term=5", "votedFor=authority-1");
      assertThat(member.log().loadMetadata()).isEqualTo(ballot(5, "authority-1"));
    }
  }

  @Test
  void aTermIsSavedBeforeAnyoneIsToldOfIt() throws Exception {
    try (RatisServer member = start()) {
      member.saveTerm(2);
      assertThat(termFile()).contains("term=2", "votedFor=authority-0");

      member.log().persistMetadata(ballot(3, "authority-1"));
      member.saveTerm(3);
      assertThat(termFile()).contains("term=3", "votedFor=authority-1");
    }
  }

  /** RATIS-2834. Ratis takes the failure for immediate if its pool is quicker than the caller. */
  @Test
  void aLeaderWhoseHandOverFailsAtOnceTakesWrites() throws Exception {
    int first = cluster.startAll().lastingLeader();
    cluster.commit(first, "before");
    RatisServer server = (RatisServer) get(get(cluster.replication(first), "fence"), "server");
    long term = server.term();
    Object division = get(server, "division");
    Object pool = get(division, "serverExecutor");
    AtomicBoolean refused = new AtomicBoolean();
    // A new leader would end the hand-over too, so no vote is asked for until it has been seen.
    CompletableFuture<Boolean> votes = new CompletableFuture<>();
    CodeInjectionForTesting.put(
        CALL_LEAVES,
        (local, remote, request) -> {
          if (request[0].getClass().getSimpleName().startsWith("StartLeaderElection")) {
            refused.set(true);
            throw new IllegalStateException("The call cannot be made");
          }
          return request[0] instanceof RequestVoteRequestProto && votes.join();
        });
    String heir = "authority-" + (first + 1) % 3;
    field(division, "serverExecutor").set(division, MoreExecutors.newDirectExecutorService());
    try {
      Cluster.await(
          "a hand-over that fails at once",
          () ->
              Io.call(() -> server.handOver(heir, Duration.ofMillis(100)))
                  .handle((done, failure) -> !String.valueOf(failure).contains("TIMED_OUT"))
                  .join());
      assertThat(((AtomicReference<?>) get(server, "pendingHandOver")).get()).isNull();
    } finally {
      votes.complete(true);
      field(division, "serverExecutor").set(division, pool);
    }
    assertThat(refused).isTrue();

    var written = server.append(com.google.protobuf.ByteString.copyFromUtf8("after"));

    // An election, as on a busy machine, would end the hand-over too.
    assertThat(written.handle((done, failure) -> failure == null || server.term() > term).join())
        .isTrue();
  }

  /** RATIS-2902: the snapshot arrives while an entry still waits for the disk. */
  @Test
  void aSnapshotDropsNoQueuedWrite() throws Exception {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    CodeInjectionForTesting.put(LOG_WORKER, (local, remote, arguments) -> disk.join());
    try (RatisServer member = start()) {
      try {
        append(0, "queued");
        Cluster.await("the entry", () -> member.last().index() == 0);
        sendSnapshot();
        Cluster.await(
            "the first chunk", () -> !heard.isEmpty() || Sleepers.anyIn(LogRest.class, "begin"));
        assertThat(heard.poll(1, SECONDS)).isNull();
      } finally {
        disk.complete(true);
      }
      Cluster.await("the snapshot", () -> machine.restores() == 1);
      append(SNAPSHOT_INDEX + 1, "later");
      Cluster.await("the next entry", () -> machine.commands().contains("later"));

      assertThat(member.alive()).isTrue();
      assertThat(heard)
          .filteredOn(AppendEntriesReplyProto.class::isInstance)
          .extracting(reply -> ((AppendEntriesReplyProto) reply).getMatchIndex())
          .contains(0L);
    }
  }

  /** Each chunk saves the voters, as applying an entry may, through the same draft. */
  @Test
  void noChunkGetsInWhileEntriesAreAppliedHoweverLongThatTakes() throws Exception {
    CountDownLatch applying = new CountDownLatch(1);
    CountDownLatch finish = new CountDownLatch(1);
    machine.beforeApply =
        () -> {
          applying.countDown();
          Uninterruptibles.awaitUninterruptibly(finish);
        };
    try (RatisServer member = start()) {
      try {
        append(0, "endless");
        applying.await();
        assertThat(heard.take()).isInstanceOf(AppendEntriesReplyProto.class);
        sendSnapshot();
        assertThat(heard.take()).asString().contains("Not admitted now");
      } finally {
        finish.countDown();
      }

      sendSnapshot();
      assertThat(heard.take()).isInstanceOf(InstallSnapshotReplyProto.class);
      Cluster.await("the snapshot", () -> machine.restores() == 1);
      assertThat(member.alive()).isTrue();
    }
  }

  private RatisServer start() throws IOException {
    StartupGate gate = new StartupGate(config.config().name(), config::members);
    gate.adopt(new StartupGate.Floor(0, LogPosition.NONE));
    return RatisServer.start(config, machine, gate, new AppliedIndex());
  }

  private List<String> termFile() throws IOException {
    return Files.readAllLines(config.segments().resolve("raft-meta"));
  }

  private static RaftStorageMetadata ballot(long term, String choice) {
    return RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(choice));
  }

  private static void save(RatisServer member, CyclicBarrier together, long term, String choice) {
    try {
      together.await();
      member.log().persistMetadata(ballot(term, choice));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  /** Sends a command, and commits it. */
  private void append(long index, String command) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromLeader())
            .setLeaderTerm(1)
            .setLeaderCommit(index);
    if (index > 0) {
      request.setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
    }
    request
        .addEntriesBuilder()
        .setTerm(1)
        .setIndex(index)
        .getStateMachineLogEntryBuilder()
        .setClientId(ClientId.randomId().toByteString())
        .setLogData(ByteString.copyFromUtf8(command));
    RaftServerProtocolServiceGrpc.newStub(leader).appendEntries(hearing()).onNext(request.build());
  }

  private void sendSnapshot() throws IOException {
    Path folder = Files.createTempDirectory(root, "leader");
    new Snapshots(folder).replace(new ListMachine(), new LogPosition(1, SNAPSHOT_INDEX));
    List<Path> files =
        FileTrees.walk(folder.resolve("snapshots")).stream().filter(Files::isRegularFile).toList();
    StreamObserver<InstallSnapshotRequestProto> call =
        RaftServerProtocolServiceGrpc.newStub(leader).installSnapshot(hearing());
    for (int i = 0; i < files.size(); i++) {
      InstallSnapshotRequestProto.Builder request =
          InstallSnapshotRequestProto.newBuilder().setServerRequest(fromLeader()).setLeaderTerm(1);
      Path name = Path.of("sm").resolve(folder.resolve("snapshots").relativize(files.get(i)));
      try (var reader = FileChunkReader.newInstance(new FileInfo(files.get(i), null), name)) {
        request
            .getSnapshotChunkBuilder()
            .setRequestId(folder.getFileName().toString())
            .setRequestIndex(i)
            .setTermIndex(TermIndex.valueOf(1, SNAPSHOT_INDEX).toProto())
            .setDone(i == files.size() - 1)
            .addFileChunks(reader.readFileChunk(1 << 20));
      }
      call.onNext(request.build());
    }
  }

  private RaftRpcRequestProto.Builder fromLeader() {
    return RaftRpcRequestProto.newBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(config.groupId())))
        .setRequestorId(ByteString.copyFromUtf8("authority-1"))
        .setReplyId(ByteString.copyFromUtf8("authority-0"));
  }

  private <R> StreamObserver<R> hearing() {
    return new StreamObserver<>() {
      @Override
      public void onNext(R reply) {
        heard.add(reply);
      }

      @Override
      public void onError(Throwable failure) {
        heard.add(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }

  private static Object get(Object owner, String name) throws ReflectiveOperationException {
    return field(owner, name).get(owner);
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
