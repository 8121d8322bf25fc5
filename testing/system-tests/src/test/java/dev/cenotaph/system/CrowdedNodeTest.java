package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with so many copies each that the idle ones rest. */
class CrowdedNodeTest {
  private static final int SHARDS = 18;
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "ledger-2");
  private static final List<String> MEMBERS = List.of("authority-0", "authority-1", "authority-2");

  /** Longer than a copy must be idle before it rests. */
  private static final Duration IDLE = Duration.ofSeconds(3);

  private TestCluster cluster;

  @Test
  void restingShardsOutliveAFrozenNodeAndAStartOfTheAuthority(@TempDir Path dir) throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, SHARDS, null).withCopies(3, 3);
    try (TestCluster up = TestCluster.up(dir, new Topology(3, List.of(ledger)))) {
      cluster = up;
      List<String> subjects = IntStream.range(0, SHARDS).mapToObj(CrowdedNodeTest::of).toList();
      subjects.forEach(subject -> write(NODES, subject, "first"));

      // It closes no connection, so only its silence can wake the followers.
      Thread.sleep(IDLE.toMillis());
      cluster.node("ledger-0").pause();
      subjects.forEach(subject -> write(NODES.subList(1, 3), subject, "second"));
      cluster.node("ledger-0").resume();

      // No member serves until the nodes have vouched, each in one call for all its copies.
      MEMBERS.forEach(member -> cluster.node(member).kill());
      for (String member : MEMBERS) {
        cluster.node(member).start();
      }
      write(NODES, subjects.get(0), "third");
      Thread.sleep(IDLE.toMillis());
      cluster.awaitComplete(cluster.erase(subjects.get(0)));

      for (String node : NODES) {
        assertThat(cluster.put(node, subjects.get(0), 1, "stale").status()).isNotEqualTo(200);
        cluster.awaitCount(node, subjects.get(0), 0);
        Iterables.skip(subjects, 1).forEach(subject -> cluster.awaitCount(node, subject, 2));
        assertThat(fenceLogsOf(node)).hasSize(1);
      }
    }
  }

  private List<Path> fenceLogsOf(String node) throws IOException {
    return FileTrees.walk(Layout.of(cluster.layout.config(node)).log()).stream()
        .filter(path -> path.endsWith("fences"))
        .toList();
  }

  private void write(List<String> nodes, String subject, String key) {
    soon()
        .until(
            () ->
                nodes.stream()
                    .filter(node -> cluster.put(node, subject, 1, key).status() == 200)
                    .findFirst(),
            Optional::isPresent);
  }

  private static String of(int shard) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "cus-" + n)
        .filter(subject -> new ShardMap(SHARDS).shardOf(subject) == shard)
        .findFirst()
        .orElseThrow();
  }
}
