package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.recovery.wire.SurveyRequest;
import dev.cenotaph.authority.recovery.wire.SurvivorGrpc;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members return with disks that have lost what they acknowledged. */
class OldDiskTest {
  @TempDir Path root;

  /** Ratis alone elects one of the two that lack the entry, and loses it. */
  @ParameterizedTest(name = "empty: {0}")
  @ValueSource(booleans = {false, true})
  void aMajorityThatLacksAnEntryWaitsForTheMemberThatHasIt(boolean empty) throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      cluster.stop(1);
      Path old = cluster.backUp(1);
      cluster.start(1);
      cluster.awaitCaughtUp();
      cluster.stop(2);
      cluster.commit(0, "X");
      cluster.stop(0, 1);
      if (empty) {
        cluster.wipe(1);
      } else {
        cluster.restore(1, old);
      }

      cluster.start(1, 2);
      assertThat(ReplicationTest.failure(cluster.fence(2).submit(ByteString.copyFromUtf8("Y"))))
          .isEqualTo(Status.Code.UNAVAILABLE);
      for (int member = 1; member < 3; member++) {
        assertThat(cluster.fence(member).leads()).isFalse();
        assertThat(cluster.fence(member).caughtUp()).isFalse();
      }

      cluster.start(0);
      cluster.awaitCaughtUp();
      for (int member = 0; member < 3; member++) {
        assertThat(cluster.fenceMachine(member).commands()).containsOnly("first", "X");
      }
    }
  }

  @Test
  void aFollowerRecoversUnderALeaderThatStaysUp() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      int follower = (cluster.leader() + 1) % 3;
      cluster.stop(follower);
      Path old = cluster.backUp(follower);
      cluster.start(follower);
      cluster.commit(follower, "X");
      cluster.read(follower);

      cluster.stop(follower);
      cluster.restore(follower, old);
      cluster.start(follower);
      cluster.awaitCaughtUp();
      assertThat(cluster.fenceMachine(follower).commands()).containsOnly("first", "X");

      cluster.stop(follower);
      cluster.wipe(follower);
      cluster.start(follower);
      cluster.awaitCaughtUp();
      assertThat(cluster.fenceMachine(follower).commands()).containsOnly("first", "X");
    }
  }

  @ParameterizedTest(name = "the leader: {0}")
  @ValueSource(booleans = {false, true})
  void ofThreeOneThatStoppedCleanlyReturnsWhileAnotherIsDead(boolean leads) throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.stop(0);
      cluster.commit(1, "X");
      cluster.read(1);
      cluster.read(2);
      int restarted = leads ? cluster.leader() : 3 - cluster.leader();

      for (String command : List.of("Y", "Z")) {
        cluster.stop(restarted);
        cluster.start(restarted);
        cluster.commit(restarted, command);
        cluster.awaitCaughtUp();
      }

      assertThat(cluster.read(restarted)).containsExactly("X", "Y", "Z");
    }
  }

  @Test
  void thoseThatARecoveryFoundRunningWaitThoughTheyAreRestartedInTurn() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.stop(0);
      cluster.commit(1, "X");
      assertThat(waitsForARecovery(cluster, 1)).isFalse();
      assertThat(waitsForARecovery(cluster, 2)).isFalse();

      for (int member = 1; member < 3; member++) {
        cluster.stop(member);
        cluster.start(member);
        // Time for a parting to let it through its gate.
        Thread.sleep(2000);
      }

      assertThat(waitsForARecovery(cluster, 1)).isTrue();
      assertThat(waitsForARecovery(cluster, 2)).isTrue();
    }
  }

  private static boolean waitsForARecovery(Cluster cluster, int member) throws Exception {
    ManagedChannel channel = Channels.peer(cluster.config(0), cluster.config(member).self().rpc());
    try {
      return SurvivorGrpc.newBlockingStub(channel)
          .withDeadlineAfter(1, TimeUnit.MINUTES)
          .survey(SurveyRequest.getDefaultInstance())
          .getWaiting();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void oneSurvivingDiskRefillsTheOthers() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "X");
      cluster.read(0);
      cluster.stop(0, 1, 2);
      cluster.wipe(1);
      cluster.wipe(2);

      cluster.startAll();
      assertThat(cluster.fenceMachine(1).commands()).containsOnly("X");
      assertThat(cluster.fenceMachine(2).commands()).containsOnly("X");
    }
  }

  @Test
  void fiveMembersBearOneDeadAndOneWiped() throws Exception {
    try (Cluster cluster = new Cluster(root, 5).startAll()) {
      cluster.commit(0, "first");
      int wiped = cluster.leader();
      cluster.stop((wiped + 1) % 5);
      cluster.commit(wiped, "X");
      cluster.stop(wiped);
      cluster.wipe(wiped);
      cluster.start(wiped);
      cluster.awaitCaughtUp();
      assertThat(cluster.fenceMachine(wiped).commands()).containsOnly("first", "X");

      // With another member gone, no leader is elected unless the one that returned votes.
      int leader = cluster.leader();
      cluster.stop(leader == wiped ? (wiped + 2) % 5 : leader);
      cluster.commit(wiped, "Y");
      assertThat(cluster.read(wiped)).containsExactly("first", "X", "Y");
    }
  }
}
