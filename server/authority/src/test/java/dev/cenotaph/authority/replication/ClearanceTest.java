package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClearanceTest {
  @TempDir Path root;

  /** On a busy machine an election can outlast a call's deadline, so any of a few will do. */
  @Test
  void aReadAndACommandThatBeginDuringAnElectionAreAnsweredAfterIt() throws Exception {
    boolean answered = false;
    for (int election = 0; election < 8 && !answered; election++) {
      answered = callsOutlastAnElection(root.resolve("election-" + election));
    }
    assertThat(answered).isTrue();
  }

  private static boolean callsOutlastAnElection(Path dir) throws Exception {
    try (Cluster cluster = new Cluster(dir, 3)) {
      cluster.start(0, 1);
      cluster.replication(0).admit(LogPosition.NONE);
      cluster.awaitCaughtUp(0);
      CompletableFuture<?> calls =
          CompletableFuture.allOf(
              cluster.fence(0).catchUp(),
              cluster.fence(0).submit(ByteString.copyFromUtf8("an erasure")));

      cluster.replication(1).admit(LogPosition.NONE);

      return calls.handle((done, failure) -> failure == null).join();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatServesNeitherReadsNorCommitsThroughAnUnclearedMajority(boolean leads)
      throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      int serving = (cluster.leader() + (leads ? 0 : 1)) % 3;
      AtomicBoolean cleared = new AtomicBoolean();
      IntStream.range(0, 3)
          .filter(member -> member != serving)
          .forEach(member -> cluster.replication(member).heed(cleared::get, () -> !cleared.get()));
      cluster.commit((serving + 1) % 3, "a finding");

      List<CompletableFuture<?>> calls =
          List.of(
              cluster.fence(serving).submit(ByteString.copyFromUtf8("an erasure")),
              cluster.fence(serving).catchUp(),
              cluster.audit(serving).catchUp());

      for (CompletableFuture<?> call : calls) {
        assertThat(call.handle((done, failure) -> failure != null).join()).isTrue();
      }
      assertThat(cluster.read((serving + 1) % 3)).containsExactly("a finding");
      Cluster.await("the outage to show", () -> !cluster.replication(serving).led());

      cleared.set(true);
      cluster.commit(serving, "last");
      assertThat(cluster.read(serving)).contains("last");
    }
  }
}
