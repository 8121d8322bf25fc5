package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreJoin;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Adds a store to, or takes one from, the files of a cluster that exists. */
public final class ClusterEdits {
  private ClusterEdits() {}

  /**
   * Lays out a store on this machine, on the ports after the cluster's last. cluster.json comes
   * last, so that an interrupted attempt can be made again.
   */
  public static void addStore(Layout layout, StoreSpec store) throws IOException {
    Topology old = layout.topology();
    List<StoreSpec> stores = append(old.stores(), List.of(store));
    grow(layout, new Topology(old.authorityNodes(), stores, old.standbys()));
  }

  /** Likewise lays out a second agent for each shard of an external store that has only one. */
  public static void addStandby(Layout layout, String store) throws IOException {
    Topology old = layout.topology();
    Set<String> standbys = Sets.union(old.standbys(), Set.of(store));
    grow(layout, new Topology(old.authorityNodes(), old.stores(), standbys));
  }

  private static void grow(Layout layout, Topology topology) throws IOException {
    ClusterMap old = layout.cluster().map();
    checkArgument(
        layout.cluster().caPem() == null,
        "Add the store to the topology, and run \"cenotaph init\" again first");

    List<NodeSpec> added = new ArrayList<>();
    int port =
        old.nodes().stream()
            .mapToInt(node -> URI.create(node.http()).getPort() + PlannedNode.of(node).ports())
            .max()
            .orElseThrow();
    for (PlannedNode node : topology.places()) {
      if (!layout.nodes().contains(node.name())) {
        while (Ports.firstTaken(port, node.ports()).isPresent()) {
          checkArgument(++port < Ports.HIGHEST, "No port is free above the cluster's");
        }
        added.add(node.at("http", Ports.LOOPBACK, Ports.LOOPBACK, port, layout.dir()));
        port += node.ports();
      }
    }
    ClusterMap map = new ClusterMap(old.id(), topology.stores(), append(old.nodes(), added));
    Map<String, String> tokens = new LinkedHashMap<>();
    old.nodes()
        .forEach(node -> tokens.putIfAbsent(node.identity(), layout.config(node.name()).token()));
    added.forEach(node -> tokens.putIfAbsent(node.identity(), Grant.newToken()));
    rewrite(layout, map, tokens);
  }

  /** Takes a retired store out of a cluster on this machine. Its nodes' folders stay. */
  public static void removeStore(Layout layout, String store) throws IOException {
    ClusterMap old = layout.cluster().map();
    ClusterMap map =
        new ClusterMap(
            old.id(),
            old.stores().stream().filter(spec -> !spec.name().equals(store)).toList(),
            old.nodes().stream().filter(node -> !store.equals(node.store())).toList());
    Map<String, String> tokens = new LinkedHashMap<>();
    map.nodes()
        .forEach(node -> tokens.putIfAbsent(node.identity(), layout.config(node.name()).token()));
    rewrite(layout, map, tokens);
  }

  /** What to tell the authority of a store that the folder's files already have. */
  public static StoreJoin joinOf(Path dir, String store) throws IOException {
    ClusterMap map = Layout.readClusterFile(dir).map();
    StoreSpec spec = map.store(store);
    List<NodeSpec> nodes = map.nodes().stream().filter(node -> store.equals(node.store())).toList();
    List<Grant> grants =
        configsIn(dir).stream()
            .map(NodeConfig::read)
            .filter(config -> store.equals(config.self().store()) && !config.self().standby())
            .sorted(Comparator.comparingInt(config -> config.self().shard()))
            .map(config -> Grant.of(config.name(), Role.NODE, config.token()))
            .toList();
    return new StoreJoin(spec, nodes, grants);
  }

  /** Each node's configuration, in a cluster on this machine or in the folder that init wrote. */
  static List<Path> configsIn(Path dir) throws IOException {
    ClusterFile cluster = Layout.readClusterFile(dir);
    Path hosts = dir.resolve("hosts");
    checkArgument(
        cluster.caPem() == null || Files.isDirectory(hosts),
        "Run this in the folder that \"cenotaph init\" wrote");
    List<Path> homes = cluster.caPem() == null ? List.of(dir) : MoreFiles.listFiles(hosts);
    return homes.stream()
        .flatMap(home -> cluster.nodes().stream().map(n -> NodeFolder.of(home, n.name()).config()))
        .filter(Files::exists)
        .toList();
  }

  private static void rewrite(Layout layout, ClusterMap map, Map<String, String> nodeTokens)
      throws IOException {
    ClusterFile.Tokens tokens = layout.cluster().tokens();
    // The people's tokens are copied from an existing node, in case an administrator has replaced
    // any.
    List<Grant> people =
        layout.config(map.authority().get(0).name()).grants().stream()
            .filter(grant -> grant.role() != Role.NODE)
            .toList();
    LayoutWriter.write(
        layout.dir(),
        new ClusterFile(ClusterFile.FORMAT, map.id(), map.stores(), map.nodes(), tokens, null),
        nodeTokens,
        append(people, Secrets.nodeGrants(nodeTokens)));
  }

  private static <T> List<T> append(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
