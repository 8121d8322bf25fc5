package dev.cenotaph.cli.moves;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.Deployment;
import dev.cenotaph.launcher.Growth;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = {
      "Add an empty node to a built-in store. \"store rebalance\" or \"node drain\" then gives it copies.",
      "On one machine, this lays the node out and starts it. If this is interrupted, run it again."
    },
    footer = {
      "  cenotaph node add ledger --yes --dir run",
      "  cenotaph node add ledger --host db6 --topology topology.json --dir production"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AddNodeCommand extends ClusterCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Parameters(paramLabel = "STORE", description = "A store's name.")
  String store;

  @Mixin Consent consent = new Consent();

  @Option(
      names = "--wait",
      description =
          "Return once the authority has heard from the node. On one machine it always does.")
  boolean waits;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "In a deployment: the host to run it on, which the topology must list.")
  @Nullable String host;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "In a deployment: the file that init was given.")
  @Nullable Path topology;

  @Override
  protected void run() throws IOException, InterruptedException {
    lockFiles();
    StoreSpec spec = clusterFile().map().store(store);
    boolean local = clusterFile().caPem() == null;
    checkArgument(
        (host == null) == local && (topology == null) == local,
        "A deployed cluster needs --host and --topology, and a cluster on one machine takes neither");
    HttpApi api = httpApi();
    // A caller or a store that the authority would refuse is refused before any file is written.
    api.post(MovingCommand.storePath(store, "rebalance"), Map.of("preview", true));
    String node = local ? addHere(api, spec) : addToDeployment(api, spec);
    Stopwatch waited = Stopwatch.createStarted();
    while ((local || waits) && MovingCommand.stateOf(api, node).orElse("down").equals("down")) {
      if (local && waited.elapsed().compareTo(PATIENCE) > 0) {
        throw new Failure(
            Failure.Kind.UNAVAILABLE,
            node + " has joined and runs, but the authority does not hear from it. See its log.");
      }
      Thread.sleep(MovingCommand.POLL.toMillis());
    }
    print(
        Map.of("node", node),
        "%s has joined %s, with no copies. \"cenotaph store rebalance %s\" gives it its share."
            .formatted(node, store, store));
  }

  private String confirmNext(StoreSpec spec) throws IOException {
    String node = spec.nodeName(spec.nextNode());
    if (!consent.given()) {
      confirm("Add the node " + node + ", with no copies?");
    }
    return node;
  }

  private String addHere(HttpApi api, StoreSpec spec) throws IOException {
    String node = confirmNext(spec);
    Growth growth = ClusterEdits.prepareNode(Layout.open(dir), store);
    api.post(MovingCommand.storePath(store, "nodes"), growth.joinOfNode(node));
    growth.commit();
    unlockFiles();
    LocalCluster cluster = localCluster();
    cluster.node(node).start();
    cluster.awaitReady(node);
    return node;
  }

  /** The files come first, so a last node that the authority lacks is an interrupted attempt's. */
  private String addToDeployment(HttpApi api, StoreSpec spec) throws IOException {
    int last = Collections.max(spec.nodeNumbers());
    String node = spec.nodeName(last);
    if (last < spec.nodeCount() || MovingCommand.stateOf(api, node).isPresent()) {
      Deployment grown =
          Deployment.withNode(dir, requireNonNull(topology), store, requireNonNull(host));
      node = confirmNext(spec);
      grown.write();
    }
    api.post(MovingCommand.storePath(store, "nodes"), ClusterEdits.joinOfNode(dir, node));
    progress()
        .println("Copy the hosts' bundles, and run \"cenotaph up\" on the host of " + node + ".");
    return node;
  }
}
