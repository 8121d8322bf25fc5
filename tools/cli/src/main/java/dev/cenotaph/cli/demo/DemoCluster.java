package dev.cenotaph.cli.demo;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.NodeFolder;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The demo's cluster, in a temporary folder. Ctrl-C can clear it at any moment, so whatever makes a
 * process or a file holds the lock, and fails once it has been cleared.
 */
final class DemoCluster {
  /** The demo ends before the optimising compiler would repay its cost. */
  private static final List<String> SHORT_LIVED = List.of("-XX:TieredStopAtLevel=1");

  private final boolean keepFolder;
  private @Nullable Path dir;
  private @Nullable LocalCluster cluster;
  private boolean cleared;

  DemoCluster(boolean keepFolder) {
    this.keepFolder = keepFolder;
  }

  /** Returns once every node serves. */
  Layout open(Plan plan) throws IOException {
    create(plan);
    for (LocalNode node : cluster().nodes()) {
      start(node.name());
    }
    cluster().awaitAllReady();
    return cluster().layout();
  }

  private synchronized void create(Plan plan) throws IOException {
    checkNotCleared();
    dir = Files.createTempDirectory("cenotaph-demo-");
    cluster = LocalCluster.of(Layout.create(dir, plan), node -> SHORT_LIVED);
  }

  synchronized void start(String node) throws IOException {
    cluster().node(node).start();
  }

  void kill(String node) {
    cluster().node(node).kill();
  }

  /** Kills a node and deletes all that it stored. */
  synchronized void destroy(String node) throws IOException {
    kill(node);
    NodeFolder folder = cluster().node(node).folder();
    for (Path stored :
        List.of(folder.data(), folder.log(), folder.backups(), folder.auditSpool())) {
      FileTrees.delete(stored);
    }
  }

  List<String> nodesOf(String store) {
    return cluster().layout().cluster().map().nodesOf(store).stream().map(NodeSpec::name).toList();
  }

  synchronized void restore(String node) throws IOException {
    Restore.newest(config(node));
  }

  synchronized void plantRowOf(Customer customer, String stoppedNode) throws IOException {
    new Tampering(config(stoppedNode)).plantRowOf(customer);
  }

  NodeConfig config(String node) throws IOException {
    return cluster().layout().config(node);
  }

  /**
   * Whether a node that has been started serves. If it has died, this throws with the end of its
   * output.
   */
  boolean serves(String node) throws IOException {
    if (!cluster().node(node).isRunning()) {
      cluster().awaitReady(node);
    }
    return cluster().node(node).isReady();
  }

  synchronized void clear() {
    cleared = true;
    if (cluster != null) {
      cluster.killAll();
    }
    Path made = dir;
    if (made != null && !keepFolder) {
      Io.run(() -> FileTrees.delete(made));
    }
  }

  private synchronized LocalCluster cluster() {
    checkNotCleared();
    return Objects.requireNonNull(cluster);
  }

  synchronized void checkNotCleared() {
    if (cleared) {
      throw new Failure(Failure.Kind.FAILED, "Interrupted");
    }
  }
}
