package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard's takeover needs two commits, so a slow leader of the authority would delay it. */
class SlowLeaderTest {
  @TempDir Path root;

  /** An election may come by chance, but not for each of several leaders in turn. */
  @Test
  void aLeaderWhoseLogIsSlowHandsOver() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      for (int turn = 0; turn < 3; turn++) {
        int leader = cluster.leader();
        String slow = cluster.config(leader).name();
        var mended = new CompletableFuture<Boolean>();
        CodeInjectionForTesting.put(
            RatisMachine.BEFORE_SYNC,
            (local, remote, arguments) -> local.equals(slow) && mended.join());
        try {
          cluster.commit((leader + 1) % 3, "command");

          // The former leader may be the last to hear of it.
          assertThat(List.of((leader + 1) % 3, (leader + 2) % 3))
              .anyMatch(other -> cluster.fence(other).leads());
          Cluster.await("it to step down", () -> !cluster.fence(leader).leads());
        } finally {
          mended.complete(true);
          CodeInjectionForTesting.remove(RatisMachine.BEFORE_SYNC);
        }
        cluster.read(leader);
      }
    }
  }
}
