package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ShardStatus;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.Growth;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "copies",
    description = {
      "Raise a store from one copy of each shard to three, while it serves. If this is interrupted, run it again.",
      "On one machine, this lays out the new nodes and starts them. For a cluster from \"cenotaph init\", set \"copies\" in the topology and run init again first, and copy the bundles afterwards."
    },
    footer = "  cenotaph store copies ledger 3 --wait --dir run")
final class CopiesCommand extends StoreCommands.OneStore {
  private static final Duration POLL = Duration.ofMillis(250);

  private record Result(String store, int copies, List<String> nodes, boolean inSync) {}

  @Parameters(index = "1", paramLabel = "COPIES", description = "3.")
  int copies;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes it has afterwards. Default: three, or as many as it has.")
  @Nullable Integer nodeCount;

  @Option(names = "--wait", description = "Return once every copy is in sync.")
  boolean waitUntilInSync;

  @Override
  protected void run() throws IOException, InterruptedException {
    checkArgument(copies == StoreSpec.REPLICATED, "A store can only be raised to 3 copies");
    checkArgument(nodeCount == null || nodeCount > 0, "--nodes is at least 1");
    HttpApi api = httpApi();
    checkOperator(api);
    lockFiles();
    StoreSpec laidOut = clusterFile().map().store(store);
    if (laidOut.copies() == copies) {
      checkArgument(
          nodeCount == null || nodeCount == laidOut.nodeCount(),
          "%s has three copies on %s nodes already",
          store,
          laidOut.nodeCount());
      post("copies", ClusterEdits.joinOf(dir, store));
    } else {
      raise(laidOut);
    }
    unlockFiles();

    List<String> nodes = clusterFile().map().nodesOf(store).stream().map(NodeSpec::name).toList();
    List<LocalNode> local = List.of();
    if (clusterFile().caPem() == null) {
      LocalCluster cluster = localCluster();
      local = nodes.stream().map(cluster::node).toList();
      for (LocalNode node : local) {
        node.start();
      }
    } else {
      progress().println("Copy the hosts' bundles, and run \"cenotaph up\" on each host.");
    }
    if (waitUntilInSync) {
      awaitInSync(api, local);
    }
    boolean inSync = waitUntilInSync || inSync(api);
    print(
        new Result(store, copies, nodes, inSync),
        "%s has three copies of each shard, on %s. %s"
            .formatted(
                store,
                String.join(", ", nodes),
                inSync
                    ? "All are in sync."
                    : "A shard survives the loss of a machine once \"cenotaph shards\" shows them in sync."));
  }

  /** The authority is told before the running nodes' files change, so a refusal changes none. */
  private void raise(StoreSpec old) throws IOException {
    int usual = Math.max(old.nodeCount(), copies);
    StoreSpec raised = old.withCopies(copies, nodeCount == null ? usual : nodeCount);
    checkArgument(
        clusterFile().caPem() == null,
        "Give %s \"copies\": 3 in the topology, and run \"cenotaph init\" again first",
        store);
    Growth growth = ClusterEdits.prepareCopies(Layout.open(dir), raised);
    post("copies", growth.joinOf(store));
    growth.commit();
  }

  private void awaitInSync(HttpApi api, List<LocalNode> local)
      throws IOException, InterruptedException {
    progress().println("Waiting for the new copies to catch up, which they also do without this.");
    while (!inSync(api)) {
      for (LocalNode node : local) {
        if (!node.isRunning()) {
          throw new IOException(node.name() + " stopped: " + node.lastWords());
        }
      }
      Thread.sleep(POLL.toMillis());
    }
  }

  private boolean inSync(HttpApi api) throws IOException {
    try {
      return ShardStatus.of(api, store).stream().allMatch(ShardStatus::whole);
    } catch (Failure e) {
      if (e.kind() != Failure.Kind.UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }
}
