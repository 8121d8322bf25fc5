package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test plays a leader, and sends one real member its appends. */
class RepeatedAppendTest {
  private static final String LOG_WORKER = "SegmentedRaftLogWorker.runWorker";

  private static final AppendEntriesReplyProto REFUSED =
      AppendEntriesReplyProto.newBuilder().setResult(AppendResult.NOT_LEADER).build();

  private final BlockingQueue<AppendEntriesReplyProto> replies = new LinkedBlockingQueue<>();

  /** A leader that has reconnected sends an entry again, to a member whose disk is slow. */
  @Test
  void neitherCopyIsAcknowledgedBeforeTheSync(@TempDir Path root) throws Exception {
    Cluster cluster = new Cluster(root, 3);
    MemberConfig memberConfig = cluster.fenceConfig(0);
    RaftTokens.present(cluster.fenceConfig(1));
    StartupGate gate = new StartupGate(memberConfig.config().name(), memberConfig::members);
    gate.adopt(new StartupGate.Floor(0, LogPosition.NONE));
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    CodeInjectionForTesting.put(LOG_WORKER, (local, remote, arguments) -> disk.join());
    ManagedChannel leader =
        NettyChannelBuilder.forTarget(memberConfig.address(memberConfig.config().self()))
            .usePlaintext()
            .build();
    try (RatisServer member =
        RatisServer.start(memberConfig, new ListMachine(), gate, new AppliedIndex())) {
      append(leader, "authority-0", 1);
      append(leader, "authority-0", 1);
      Cluster.await("the entry", () -> member.last().equals(new LogPosition(1, 0)));
      assertThat(replies.poll(1, SECONDS)).isNull();

      disk.complete(true);
      assertThat(replies.take().getResult()).isEqualTo(AppendResult.SUCCESS);
      assertThat(replies.take().getResult()).isEqualTo(AppendResult.SUCCESS);
    } finally {
      disk.complete(true);
      CodeInjectionForTesting.remove(LOG_WORKER);
      leader.shutdownNow();
    }
  }

  /** Ratis can neither pause the elections of such a server, nor raise its term. */
  @Test
  void aMemberWhoseOldLogLeavesItOutFollowsNoOldLeaderAndDoesNotStand(@TempDir Path root)
      throws Exception {
    Cluster cluster = new Cluster(root, 4);
    try (cluster) {
      cluster.first =
          cluster.fenceConfig(0).members().list().toBuilder()
              .removeMembers(3)
              .setVersion(1)
              .build();
      cluster.start(0, 1, 2);
      cluster.commit(0, "first");
      cluster.read(2);
    }
    Files.move(cluster.disk(2), cluster.disk(3));
    MemberConfig memberConfig = cluster.fenceConfig(3);
    StartupGate gate = new StartupGate("authority-3", memberConfig::members);
    gate.adopt(new StartupGate.Floor(100, new LogPosition(100, 100)));
    ManagedChannel leader =
        NettyChannelBuilder.forTarget(memberConfig.address(memberConfig.config().self()))
            .usePlaintext()
            .build();

    try (RatisServer member =
        RatisServer.start(memberConfig, new ListMachine(), gate, new AppliedIndex())) {
      append(leader, "authority-3", 99);
      assertThat(replies.take()).isSameAs(REFUSED);
      append(leader, "authority-3", 100);
      assertThat(replies.take().getTerm()).isPositive();

      assertThat(member.term()).isEqualTo(100);
      assertThat(member.stands()).isFalse();
    } finally {
      leader.shutdownNow();
    }
  }

  /** The first term's leader sends the first entry, and a later one a heartbeat. */
  private void append(ManagedChannel leader, String member, long term) {
    RaftGroupId group = RaftGroupId.valueOf(UUID.nameUUIDFromBytes("test/fence".getBytes(UTF_8)));
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).setLeaderCommit(-1);
    request
        .getServerRequestBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group))
        .setRequestorId(ByteString.copyFromUtf8("authority-1"))
        .setReplyId(ByteString.copyFromUtf8(member));
    if (term == 1) {
      request.addEntriesBuilder().setTerm(1).getMetadataEntryBuilder().setCommitIndex(0);
    }
    RaftServerProtocolServiceGrpc.newStub(leader)
        .appendEntries(
            new StreamObserver<>() {
              @Override
              public void onNext(AppendEntriesReplyProto reply) {
                replies.add(reply);
              }

              @Override
              public void onError(Throwable closed) {
                replies.add(REFUSED);
              }

              @Override
              public void onCompleted() {}
            })
        .onNext(request.build());
  }
}
