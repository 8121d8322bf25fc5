package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;

import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard whose copies all start under an authority that has forgotten their takeover. */
class DivergedCopiesTest {
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "ledger-2");

  @Test
  void eachSaysThatItHasDivergedAndNotThatItLacksAPrimary(@TempDir Path dir) throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)))) {
      Map<String, Path> disks = new HashMap<>();
      for (String node : RecoveryFixture.AUTHORITY) {
        disks.put(node, cluster.copyDisk(node));
      }
      for (String subject : List.of("ann", "bo")) {
        NODES.forEach(node -> cluster.node(node).kill());
        cluster.processes.startAll();
        soon()
            .until(
                () ->
                    NODES.stream()
                        .anyMatch(node -> cluster.put(node, subject, 1, "row").status() == 200));
        cluster.awaitComplete(cluster.erase(subject));
      }

      NODES.forEach(node -> cluster.node(node).kill());
      for (String node : RecoveryFixture.AUTHORITY) {
        cluster.swapDisk(node, disks.get(node));
      }
      cluster.processes.startAll();

      soon()
          .during(Duration.ofSeconds(10))
          .until(
              () ->
                  NODES.stream()
                      .map(
                          node ->
                              cluster
                                  .send(node, cluster.tokens.operator(), "GET", "/v1/status", "")
                                  .body())
                      .toList(),
              all -> all.stream().allMatch(status -> status.contains("It is diverged")));
    }
  }
}
