package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard's takeover needs two commits, so a slow leader of the authority delays it. */
class SlowLeaderTest {
  /** Ratis has no hook in a sync, so each of the leader's appends waits instead. */
  private static final String APPEND = "RaftServerImpl.appendTransaction";

  @TempDir Path root;
  private volatile String slow = "";

  @Test
  void aLeaderWhoseLogIsSlowHandsOver() throws Exception {
    var waits = new AtomicInteger();
    CodeInjectionForTesting.put(
        APPEND,
        (local, remote, arguments) -> {
          if (local.toString().equals(slow)) {
            waits.incrementAndGet();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
          }
          return true;
        });
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      // An election may come by chance, but not for each of several leaders in turn.
      var stayed = new AtomicBoolean();
      for (int turn = 0; turn < 10 && !stayed.get(); turn++) {
        int leader = cluster.leader();
        slow = cluster.config(leader).name();
        for (int i = 0; i < 8; i++) {
          cluster.commit(leader, "command");
        }
        stayed.set(cluster.fence(leader).leads());
      }

      assertThat(waits).hasPositiveValue();
      KnownBug.expectedToFail("known-36", () -> assertThat(stayed).isFalse());
    } finally {
      CodeInjectionForTesting.remove(APPEND);
    }
  }
}
