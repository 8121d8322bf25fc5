package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that rewrite one cluster's files at once. */
class OverlappingCommandsTest {
  @TempDir Path dir;

  @Test
  void neitherLosesTheOthersNode() throws Exception {
    ExecutorService operators = Executors.newCachedThreadPool();
    try (TestCluster cluster =
        TestCluster.up(dir, new Topology(3, List.of(store("a"), store("b"))))) {
      for (Future<Run> added : operators.invokeAll(List.of(addNode("a"), addNode("b")))) {
        added.get().expect(0);
      }

      List<NodeSpec> nodes = Layout.readClusterFile(cluster.layout.dir()).nodes();
      assertThat(nodes).extracting(NodeSpec::name).contains("a-1", "b-1");
      assertThat(nodes).extracting(NodeSpec::http).doesNotHaveDuplicates();
    } finally {
      operators.shutdown();
      // The cluster above knows nothing of the added nodes.
      LocalCluster.of(Layout.open(dir)).killAll();
    }
  }

  private static StoreSpec store(String name) {
    return new StoreSpec(name, StoreKind.KEY_VALUE, 1, null);
  }

  private Callable<Run> addNode(String store) {
    return () -> Run.cenotaph(dir, List.of("node", "add", store, "--yes"), "--dir", dir.toString());
  }
}
