package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeJoin;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.Roster;
import dev.cenotaph.protocol.config.StoreJoin;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds stores and copies to, or takes a store from, the files of a cluster that exists. */
public final class ClusterEdits {
  private ClusterEdits() {}

  /**
   * Lays out a store on this machine, on the ports after the cluster's last. cluster.json comes
   * last, so that an interrupted attempt can be made again.
   */
  public static void addStore(Layout layout, StoreSpec store) throws IOException {
    Topology old = layout.topology();
    List<StoreSpec> stores = append(old.stores(), List.of(store));
    Growth.prepare(layout, new Topology(old.authority(), stores, old.standbys(), old.hubs()))
        .commit();
  }

  /** Likewise lays out a second agent for each shard of an external store that has only one. */
  public static void addStandby(Layout layout, String store) throws IOException {
    Topology old = layout.topology();
    Set<String> standbys = Sets.union(old.standbys(), Set.of(store));
    Growth.prepare(layout, new Topology(old.authority(), old.stores(), standbys, old.hubs()))
        .commit();
  }

  /** Lays out the nodes that a store with one copy needs to become {@code raised}. */
  public static Growth prepareCopies(Layout layout, StoreSpec raised) throws IOException {
    layout.cluster().map().store(raised.name()).checkRaisedTo(raised);
    return Growth.prepare(
        layout,
        layout.topology().changing(store -> store.name().equals(raised.name()) ? raised : store));
  }

  /** Lays out one more node for a store, with no copy. It has the store's next number. */
  public static Growth prepareNode(Layout layout, String store) throws IOException {
    return Growth.prepare(layout, layout.topology().withRoster(store, Roster::withOneMore));
  }

  /** Takes a retired store out of a cluster on this machine. Its nodes' folders stay. */
  public static void removeStore(Layout layout, String store) throws IOException {
    ClusterMap old = layout.cluster().map();
    ClusterMap map =
        new ClusterMap(
            old.id(),
            old.stores().stream().filter(spec -> !spec.name().equals(store)).toList(),
            old.nodes().stream().filter(node -> !store.equals(node.store())).toList());
    writerOf(layout, map, nodeTokens(layout, map)).write();
  }

  static Map<String, String> nodeTokens(Layout layout, ClusterMap map) {
    Map<String, String> tokens = new LinkedHashMap<>();
    map.nodes()
        .forEach(node -> tokens.putIfAbsent(node.identity(), layout.config(node.name()).token()));
    return tokens;
  }

  /** What to tell the authority of a store that the folder's files already have. */
  public static StoreJoin joinOf(Path dir, String store) throws IOException {
    Map<String, String> tokens = new HashMap<>();
    configsIn(dir).stream().map(NodeConfig::read).forEach(c -> tokens.put(c.name(), c.token()));
    return joinOf(
        Layout.readClusterFile(dir).map(),
        store,
        node -> {
          checkArgument(tokens.containsKey(node), "%s holds no node.json of %s", dir, node);
          return Objects.requireNonNull(tokens.get(node));
        });
  }

  /** What to tell the authority of an empty node that the folder's files already have. */
  public static NodeJoin joinOfNode(Path dir, String node) throws IOException {
    return configsIn(dir).stream()
        .map(NodeConfig::read)
        .filter(config -> config.name().equals(node))
        .map(config -> NodeJoin.of(config.self(), config.token(), config.zone()))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(dir + " holds no node.json of " + node));
  }

  static StoreJoin joinOf(ClusterMap map, String store, UnaryOperator<String> tokenOf) {
    return new StoreJoin(
        map.store(store),
        map.nodes().stream().filter(node -> store.equals(node.store())).toList(),
        map.nodesOf(store).stream()
            .map(node -> Grant.of(node.name(), Role.NODE, tokenOf.apply(node.name())))
            .toList());
  }

  /** Each node's configuration, in a cluster on this machine or in the folder that init wrote. */
  static List<Path> configsIn(Path dir) throws IOException {
    ClusterFile cluster = Layout.readClusterFile(dir);
    return homesIn(dir).stream()
        .flatMap(home -> cluster.nodes().stream().map(n -> NodeFolder.of(home, n.name()).config()))
        .filter(Files::exists)
        .toList();
  }

  /** Rewrites those of the files that are authority nodes'. */
  static void editAuthority(List<Path> configs, UnaryOperator<NodeConfig> edit) throws IOException {
    for (Path file : configs) {
      NodeConfig config = NodeConfig.read(file);
      if (config.self().store() == null) {
        Secrets.write(file, edit.apply(config));
      }
    }
  }

  /** The folders that hold nodes: the cluster's own, or each host's bundle. */
  static List<Path> homesIn(Path dir) throws IOException {
    if (Layout.readClusterFile(dir).caPem() == null) {
      return List.of(dir);
    }
    Path hosts = dir.resolve("hosts");
    checkArgument(Files.isDirectory(hosts), "Run this in the folder that \"cenotaph init\" wrote");
    return MoreFiles.listFiles(hosts);
  }

  /** Keeps what an administrator may have edited in the nodes' files: tokens and leases. */
  static LayoutWriter writerOf(Layout layout, ClusterMap map, Map<String, String> nodeTokens) {
    ClusterFile.Tokens tokens = layout.cluster().tokens();
    NodeConfig authority = layout.config(map.authority().get(0).name());
    List<Grant> people =
        authority.grants().stream().filter(grant -> grant.role() != Role.NODE).toList();
    List<StoreSpec> stores =
        map.stores().stream().map(store -> withOwnLease(layout, store)).toList();
    return new LayoutWriter(
        layout.dir(),
        new ClusterFile(ClusterFile.FORMAT, map.id(), stores, map.nodes(), tokens, null),
        nodeTokens,
        append(people, Secrets.nodeGrants(nodeTokens)),
        authority.sealKey());
  }

  private static StoreSpec withOwnLease(Layout layout, StoreSpec store) {
    String first = store.nodeName(store.nodeNumbers().get(0));
    return layout.nodes().contains(first)
        ? store.with(layout.config(first).cluster().store(store.name()).lease())
        : store;
  }

  private static <T> List<T> append(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
