package dev.cenotaph.authority.replication;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import io.grpc.Status;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
  private static final int IN_FLIGHT = 30;

  @TempDir Path root;

  @Test
  void anyMemberCommitsAndEveryMemberAppliesInOneOrder() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      // A call's deadline runs while it queues, so all at once would time the machine's disk.
      List<CompletableFuture<ByteString>> answers = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        if (i >= IN_FLIGHT) {
          answers.get(i - IN_FLIGHT).join();
        }
        answers.add(cluster.fence(i % 3).submit(ByteString.copyFromUtf8("c" + i)));
      }
      for (int i = 0; i < answers.size(); i++) {
        assertThat(answers.get(i).join().toStringUtf8()).isEqualTo("c" + i);
      }
      cluster.commit(1, "x".repeat(Group.COMMAND_BYTES));
      Cluster.insist(() -> cluster.audit(2).submit(ByteString.copyFromUtf8("event")));
      Cluster.insist(() -> cluster.audit(0).catchUp());

      assertThat(cluster.read(0))
          .hasSize(302)
          .isEqualTo(cluster.read(1))
          .isEqualTo(cluster.read(2));
      assertThat(cluster.auditMachine(0).commands()).containsOnly("event");
    }
  }

  /** A slow machine decides only how many run out of time, and so are sent again. */
  @Test
  void aBurstLosesNoConfirmedCommandAndMixesUpNoAnswers() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      List<CompletableFuture<ByteString>> answers =
          IntStream.range(0, 300)
              .mapToObj(i -> cluster.fence(i % 3).submit(ByteString.copyFromUtf8("c" + i)))
              .toList();
      for (int i = 0; i < answers.size(); i++) {
        CompletableFuture<ByteString> answer = answers.get(i);
        if (failure(answer) == Status.Code.OK) {
          assertThat(answer.join().toStringUtf8()).isEqualTo("c" + i);
        } else {
          assertThatThrownBy(answer::join).hasMessageContaining("committed the command in time");
          cluster.commit(i % 3, "c" + i);
        }
      }

      assertThat(cluster.read(0))
          .hasSize(301)
          .isEqualTo(cluster.read(1))
          .isEqualTo(cluster.read(2));
    }
  }

  @Test
  void survivesTheLeaderAndThenARestartOfAll() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "before");
      int leader = cluster.leader();
      cluster.stop(leader);
      cluster.commit((leader + 1) % 3, "after");
      cluster.stop((leader + 1) % 3, (leader + 2) % 3);

      cluster.startAll();
      for (int member = 0; member < 3; member++) {
        assertThat(cluster.fenceMachine(member).commands()).containsOnly("before", "after");
      }
    }
  }

  @Test
  void withoutAMajorityCallsFailAndTheQueueIsBounded() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      int leader = cluster.leader();
      cluster.read(leader);
      cluster.stop((leader + 1) % 3, (leader + 2) % 3);
      Group alone = cluster.fence(leader);

      CompletableFuture<Void> read = alone.catchUp();
      ByteString big = ByteString.copyFrom(new byte[Group.COMMAND_BYTES]);
      List<CompletableFuture<ByteString>> writes =
          IntStream.range(0, 6).mapToObj(i -> alone.submit(big)).toList();

      assertThat(failure(read)).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(failure(writes.get(0))).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(failure(writes.get(5))).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(failure(alone.submit(big.concat(big)))).isEqualTo(Status.Code.INVALID_ARGUMENT);
    }
  }

  @Test
  void laggingAndEmptyMembersAreSentASnapshot() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.snapshots = new SnapshotInterval(1000, 8 << 20);
      cluster.startAll().commit(0, "first");
      int leader = cluster.leader();
      int lagging = (leader + 1) % 3;
      int wiped = (leader + 2) % 3;
      cluster.stop(lagging);
      for (int i = 0; i < 12; i++) {
        cluster.commit(leader, i + "x".repeat(4 << 20));
      }
      // A purge runs in the background, and either of these may lead by now.
      for (int member : List.of(leader, wiped)) {
        Cluster.await("a purge", () -> hasPurgedItsFirstSegment(cluster.disk(member)));
      }

      cluster.start(lagging);
      assertThat(cluster.read(lagging)).hasSize(13).isEqualTo(cluster.read(leader));
      assertThat(cluster.fenceMachine(lagging).restores()).isPositive();

      cluster.stop(wiped);
      cluster.wipe(wiped);
      cluster.start(wiped);
      cluster.commit(wiped, "last");
      List<String> expected = cluster.read(wiped);
      assertThat(expected).hasSize(14).isEqualTo(cluster.read(leader));

      cluster.stop(0, 1, 2);
      cluster.startAll();
      for (int member = 0; member < 3; member++) {
        assertThat(cluster.read(member)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aRestartRepeatsLittleOfWhatWasSlowToApplyAndALaggardStillGetsTheLog() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.startAll().commit(0, "first");
      int leader = cluster.leader();
      int lagging = (leader + 1) % 3;
      cluster.read(lagging);
      cluster.stop(lagging);
      for (int i = 0; i < 7; i++) {
        cluster.commit(leader, "slow " + i + "x".repeat(4 << 20));
      }
      cluster.start(lagging);
      assertThat(cluster.read(lagging)).hasSize(8);
      assertThat(cluster.fenceMachine(lagging).restores()).isZero();

      cluster.stop(0, 1, 2);
      cluster.startAll();

      assertThat(cluster.read(leader)).hasSize(8);
      assertThat(cluster.fenceMachine(leader).slowApplied()).isLessThan(3);
    }
  }

  /** Files.walk would throw if the member deleted an old snapshot meanwhile. */
  private static boolean hasPurgedItsFirstSegment(Path disk) {
    List<String> names =
        Streams.stream(fileTraverser().breadthFirst(disk.resolve("raft/fence").toFile()))
            .map(File::getName)
            .toList();
    return names.stream().anyMatch(name -> name.startsWith("log_"))
        && names.stream().noneMatch(name -> name.startsWith("log_0-"));
  }

  static Status.Code failure(CompletableFuture<?> call) {
    return call.handle((value, e) -> e == null ? Status.Code.OK : Status.fromThrowable(e).getCode())
        .join();
  }
}
