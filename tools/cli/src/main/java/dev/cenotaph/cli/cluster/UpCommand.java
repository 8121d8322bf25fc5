package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Start a cluster on this machine, and wait until every node serves.",
      "A folder that holds a cluster keeps its data, ports and topology.",
      "On a host's bundle from \"cenotaph init\", start that host's nodes and wait until they listen."
    },
    footer = {
      "  cenotaph up --dir run",
      "  cenotaph up --dir big --base-port 8000 --topology topology.json"
    })
public final class UpCommand extends ClusterCommand {
  private static final int EXPLAIN_AFTER_S = 20;

  private record Result(String clusterFile, int nodes, String authority) {}

  private record Started(String node, boolean serving) {}

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The first of the loopback ports to use. Default: " + Ports.DEFAULT_BASE + ".")
  @Nullable Integer basePort;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "Default: 3 authority nodes and the 14 standard stores.")
  @Nullable Path topologyFile;

  @Option(names = "--wait", description = "On a host's bundle, wait until its nodes serve.")
  boolean waitUntilReady;

  @Override
  protected void run() throws IOException {
    if (Layout.isBundle(dir)) {
      startHost();
      return;
    }
    Topology topology = topologyFile == null ? Topology.standard() : Topology.read(topologyFile);
    Layout layout =
        Layout.exists(dir)
            ? reuse(topology)
            : Layout.create(
                dir, new Plan(topology, Objects.requireNonNullElse(basePort, Ports.DEFAULT_BASE)));
    LocalCluster cluster = LocalCluster.of(layout);
    mention(cluster.up());
    cluster.nodes().stream()
        .filter(LocalNode::isRemoved)
        .forEach(
            node ->
                progress()
                    .printf(
                        "%1$s was removed, so it stays stopped. Run \"cenotaph authority remove %1$s\" to take it out of the files.%n",
                        node.name()));
    Result result =
        new Result(
            Layout.clusterFile(layout.dir()).toString(),
            (int) cluster.nodes().stream().filter(LocalNode::isRunning).count(),
            layout.cluster().map().authority().get(0).http());
    print(
        result,
        String.format(
            Locale.ROOT,
            "%d nodes are serving, the authority at %s.%nAddresses and tokens: %s%s",
            result.nodes(),
            result.authority(),
            result.clusterFile(),
            agents(layout)));
  }

  private void mention(Set<String> retiredStores) {
    retiredStores.forEach(
        store -> progress().println(store + " is retired, so its nodes stay stopped."));
  }

  private static String agents(Layout layout) {
    return layout.nodes().stream()
        .filter(layout::isAgent)
        .map(
            node ->
                layout.spec(node).standby()
                    ? "%nStart its second agent with %s".formatted(layout.folder(node).config())
                    : "%nErasures wait for %s. Start its agent with %s"
                        .formatted(node, layout.folder(node).config()))
        .collect(Collectors.joining());
  }

  private void startHost() throws IOException {
    checkArgument(
        basePort == null && topologyFile == null,
        "A host's ports and topology come from \"cenotaph init\"; leave those options out");
    LocalCluster host = localCluster();
    host.startAll();
    if (waitUntilReady) {
      var later = CompletableFuture.delayedExecutor(EXPLAIN_AFTER_S, TimeUnit.SECONDS);
      var explained = CompletableFuture.runAsync(() -> explainWait(host), later);
      mention(host.awaitAllReady());
      explained.cancel(false);
    }
    for (LocalNode node : host.nodes().stream().filter(LocalNode::isRunning).toList()) {
      boolean serving = node.isReady();
      print(
          new Started(node.name(), serving),
          node.name() + (serving ? " is serving." : " is running, and not serving yet."));
    }
  }

  private void explainWait(LocalCluster host) {
    List<String> silent = host.silentElsewhere();
    String missing =
        silent.isEmpty()
            ? ""
            : " These nodes on other hosts do not answer: " + String.join(", ", silent) + ".";
    progress()
        .println(
            "Still waiting."
                + missing
                + " A new cluster serves only once all its hosts have run \"cenotaph up\". An"
                + " operator must then run \"cenotaph hold confirm\".");
    progress().flush();
  }

  private Layout reuse(Topology topology) throws IOException {
    Layout layout = Layout.open(dir);
    checkArgument(
        basePort == null || basePort == layout.basePort(),
        "The cluster in %s has the base port %s, which cannot change; leave out --base-port",
        dir,
        layout.basePort());
    checkArgument(
        topologyFile == null || topology.equals(layout.topology()),
        "The cluster in %s has another topology; leave out --topology, or use a new folder",
        dir);
    return layout;
  }
}
