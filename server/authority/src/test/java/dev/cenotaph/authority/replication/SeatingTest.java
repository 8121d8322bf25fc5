package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real Ratis groups follow the member list, and their leaders hand over. */
class SeatingTest {
  @TempDir Path root;

  private Cluster cluster;
  private long version;

  @BeforeEach
  void startThreeOfFive() throws Exception {
    cluster = new Cluster(root, 5);
    cluster.snapshots = new SnapshotInterval(5, 1 << 20);
    cluster.first = list(0, 1, 2).build();
    cluster.start(0, 1, 2);
    cluster.awaitCaughtUp();
    // An empty log counts as caught up, but a real change of members needs a leader.
    Cluster.insist(() -> cluster.fence(0).catchUp());
    Cluster.insist(() -> cluster.audit(0).catchUp());
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void newMembersGetAllThatWasCommittedAndOutliveTheFirstOnes() throws Exception {
    List<String> commands = IntStream.range(0, 30).mapToObj(Integer::toString).toList();
    for (String command : commands) {
      cluster.commit(0, command);
    }
    cluster.stop(2);

    join(3, list(0, 1, 2));
    join(4, list(0, 1, 2, 3));
    seat(3, list(1, 2, 3, 4).setLeaving(node(0)));
    cluster.start(2);
    assertThat(cluster.read(2)).isEqualTo(commands);
    seat(3, list(2, 3, 4).setLeaving(node(1)));
    cluster.announce(list(2, 3, 4).build());
    cluster.stop(0, 1, 2);

    cluster.commit(3, "last");
    assertThat(cluster.read(4)).startsWith(commands.toArray(String[]::new)).endsWith("last");
  }

  /** Ratis starts such a server in a state in which its elections cannot be paused. */
  @Test
  void aNodeWhoseLogLeavesItOutCanJoinAndLead() throws Exception {
    cluster.commit(0, "first");
    cluster.read(2);
    cluster.stop(2);
    Files.move(cluster.backUp(2), cluster.disk(3));
    cluster.start(2);

    join(3, list(0, 1, 2));

    Cluster.await(
        "the new member to lead",
        () -> {
          IntStream.range(0, 3).forEach(member -> cluster.replication(member).handOver());
          return cluster.fence(3).leads();
        });
    assertThat(cluster.read(3)).containsExactly("first");
  }

  @Test
  void aLeaderThatIsToLeaveHandsOverUnasked() throws Exception {
    join(3, list(0, 1, 2));
    int leader = cluster.leader();
    int[] rest = IntStream.range(0, 4).filter(member -> member != leader).toArray();

    cluster.announce(list(rest).setLeaving(node(leader)).build());

    Cluster.await(
        "another leader",
        () -> IntStream.of(rest).anyMatch(member -> cluster.fence(member).leads()));
  }

  /**
   * The late list has the present members, since a member that is wrongly unseated halts the JVM.
   */
  @Test
  void aLateRequestSeatsNobody() throws Exception {
    MemberList late = list(0, 1, 2).setLeaving(node(4)).build();
    seat(0, list(0, 1, 2));

    // An election can cause the same refusal, but not three times running.
    for (int i = 0; i < 3; i++) {
      Cluster.await(
          "the refusal",
          () -> {
            Throwable failure = cluster.replication(0).seat(late).handle((done, why) -> why).join();
            assertThat(failure).isNotNull();
            return failure.getMessage().contains("newer list");
          });
    }
  }

  enum Step {
    ANNOUNCED,
    LISTENING,
    COUNTED,
    JOINED,
    LEAVING,
    UNSEATED
  }

  /** A survivor's crash before the newcomer votes is one crash of three with one dead. */
  @ParameterizedTest
  @CsvSource({"3, true, ANNOUNCED", "1, false, ANNOUNCED", "1, true, JOINED"})
  void aDeadMemberIsReplacedThoughAnotherNodeRestartsAtEachStep(int node, boolean crash, Step from)
      throws Exception {
    cluster.stop(2);
    List<String> commands = new ArrayList<>();
    for (Step step : Step.values()) {
      switch (step) {
        case ANNOUNCED -> {
          cluster.announce(list(0, 1, 2).setJoining(node(3)).build());
          cluster.start(3);
        }
        case LISTENING -> seat(0, list(0, 1, 2).setJoining(node(3)));
        case COUNTED -> cluster.announce(list(0, 1, 2, 3).build());
        case JOINED -> seat(0, list(0, 1, 2, 3));
        case LEAVING -> cluster.announce(list(0, 1, 3).setLeaving(node(2)).build());
        case UNSEATED -> seat(0, list(0, 1, 3).setLeaving(node(2)));
      }
      if (step.compareTo(from) >= 0) {
        if (crash) {
          cluster.crash(node);
        } else {
          cluster.stop(node);
        }
        cluster.start(node);
      }
      commands.add(step.name());
      cluster.commit(0, step.name());
      for (int member : step == Step.ANNOUNCED ? List.of(0, 1) : List.of(0, 1, 3)) {
        Cluster.insist(() -> cluster.audit(member).catchUp());
        assertThat(cluster.read(member)).isEqualTo(commands);
        cluster.awaitCaughtUp(member);
      }
    }
  }

  @Test
  void aSurvivorReturnsFromACrashWhileTheNewcomerIsCountedButHasNoVote() throws Exception {
    cluster.stop(2);
    MemberList.Builder joining = list(0, 1, 2).setJoining(node(3));
    cluster.announce(joining.build());
    cluster.start(3);
    seat(0, joining);
    cluster.announce(list(0, 1, 2, 3).build());

    cluster.crash(1);
    cluster.start(1);

    // Each try takes 5 s to fail.
    boolean served =
        IntStream.range(0, 2)
            .anyMatch(
                attempt -> cluster.fence(1).catchUp().handle((done, why) -> why == null).join());
    assertThat(served || cluster.replication(1).waiting())
        .as("only the start-up gate keeps it out")
        .isTrue();
    KnownBug.expectedToFail("known-24", () -> assertThat(served).isTrue());

    // The dead member's answer is all that the gate lacks.
    cluster.start(2);
    Cluster.insist(() -> cluster.fence(1).catchUp());
  }

  @Test
  void twoOfThreeGoOnWhileANodeThatIsStillJoiningIsDown() throws Exception {
    cluster.stop(2);
    MemberList.Builder joining = list(0, 1, 2).setJoining(node(3));
    cluster.announce(joining.build());
    cluster.start(3);
    seat(0, joining);

    cluster.crash(3);

    Throwable failure =
        cluster.audit(0).submit(ByteString.copyFromUtf8("event")).handle((done, why) -> why).join();
    assertThat(failure).isNull();

    seat(0, list(0, 1, 2).setLeaving(node(3)));
    cluster.commit(1, "given up");
  }

  @Test
  void aNodeThatRestartedAsAListenerCanStand() throws Exception {
    MemberList.Builder joining = list(0, 1, 2).setJoining(node(3));
    cluster.announce(joining.build());
    cluster.start(3);
    seat(0, joining);
    cluster.commit(0, "first");
    cluster.read(3);
    cluster.crash(3);
    cluster.start(3);
    cluster.awaitCaughtUp(3);
    seat(0, list(0, 1, 2, 3));
    cluster.read(3);

    int leader = cluster.leader();
    IntStream.range(0, 3)
        .filter(member -> member != leader)
        .forEach(member -> cluster.replication(member).handOver());
    if (leader != 3) {
      cluster.crash(leader);
    }

    Cluster.await("the new member to lead", () -> cluster.fence(3).leads());
  }

  /** A newcomer may stand by an entry that the present leader has dropped. */
  @Test
  void aLeaderDoesNotTellAnUnseatedCandidateToShutDown() throws Exception {
    join(3, list(0, 1, 2));
    cluster.announce(list(0, 1, 2, 3).setJoining(node(4)).build());
    MemberConfig leader = cluster.fenceConfig(cluster.leader());
    RequestVoteRequestProto.Builder vote = RequestVoteRequestProto.newBuilder().setPreVote(true);
    vote.getCandidateLastEntryBuilder().setTerm(1);
    vote.getServerRequestBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(leader.groupId())))
        .setRequestorId(RaftPeerId.valueOf(node(4).getName()).toByteString())
        .setReplyId(RaftPeerId.valueOf(leader.config().name()).toByteString());

    // In this process RaftTokens adds a member's token to the call.
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(leader.address(leader.config().self()))
            .proxyDetector(address -> null)
            .usePlaintext()
            .build();
    try {
      var reply = RaftServerProtocolServiceGrpc.newBlockingStub(channel).requestVote(vote.build());
      assertThat(reply.getShouldShutdown()).isFalse();
    } finally {
      channel.shutdownNow();
    }
  }

  /** As after a crash just before the entry that seats it has arrived. */
  @Test
  void aNewcomerWhoseLogLeavesItOutGivesTheVoteThatIsNeeded() throws Exception {
    cluster.commit(0, "first");
    cluster.read(2);
    cluster.stop(2);
    join(3, list(0, 1, 2));

    cluster.crash(3);
    cluster.restore(3, cluster.backUp(2));
    Cluster.await("the outage to show", () -> !cluster.replication(0).led());
    cluster.start(3);

    cluster.commit(0, "last");
    assertThat(cluster.read(3)).containsExactly("first", "last");
    Cluster.await("the outage to end", () -> cluster.replication(0).led());
  }

  /** The old disk stands for a sleep. Its parting lets the member vote, but not stand. */
  @Test
  void aMemberWhoseLogLacksANewcomerElectsIt() throws Exception {
    cluster.commit(0, "first");
    cluster.read(2);
    cluster.stop(2);
    Path beforeTheChange = cluster.backUp(2);
    cluster.start(2);
    join(3, list(0, 1, 2));
    seat(3, list(1, 2, 3).setLeaving(node(0)));
    cluster.first = list(1, 2, 3).build();
    cluster.announce(cluster.first);
    cluster.stop(0);
    cluster.awaitCaughtUp();
    cluster.stop(1);
    cluster.commit(3, "second");
    Cluster.insist(() -> cluster.audit(3).submit(ByteString.copyFromUtf8("second")));

    cluster.stop(2);
    cluster.restore(2, beforeTheChange);
    Cluster.await("the leader to step down", () -> !cluster.fence(3).leads());
    cluster.start(2);

    cluster.commit(3, "last");
    assertThat(cluster.read(2)).containsExactly("first", "second", "last");
  }

  private void join(int node, MemberList.Builder members) throws Exception {
    cluster.announce(members.setJoining(node(node)).build());
    cluster.start(node);
    seat(0, members);
    seat(0, members.addMembers(node(node)).clearChange().setVersion(++version));
  }

  private void seat(int through, MemberList.Builder list) throws InterruptedException {
    cluster.announce(list.build());
    Cluster.insist(() -> cluster.replication(through).seat(list.build()));
  }

  private MemberList.Builder list(int... members) {
    MemberList.Builder list = MemberList.newBuilder().setVersion(++version);
    IntStream.of(members).forEach(member -> list.addMembers(node(member)));
    return list;
  }

  private AuthorityMember node(int member) {
    return Membership.describe(cluster.config(member).self());
  }
}
