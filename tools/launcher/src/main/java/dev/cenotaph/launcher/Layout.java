package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The folder of a cluster on this machine, or of this host's part of one: {@code cluster.json}, and
 * a folder for each node.
 *
 * @param nodes the names of the nodes that run here, the authority's first
 */
public record Layout(Path dir, ClusterFile cluster, List<String> nodes) {
  /** From DIR/nodes down to a file in a node's data folder. */
  private static final int DATA_DEPTH = 3;

  public static Path clusterFile(Path dir) {
    return dir.resolve("cluster.json");
  }

  public static boolean exists(Path dir) {
    return Files.exists(clusterFile(dir));
  }

  public static ClusterFile readClusterFile(Path dir) {
    checkArgument(exists(dir), "%s holds no cluster; \"cenotaph up\" creates one", dir);
    return ClusterFile.read(clusterFile(dir));
  }

  /** Lays out a new cluster, with new tokens, in a folder that holds none. */
  public static Layout create(Path dir, Plan plan) throws IOException {
    checkArgument(!exists(dir), "%s already holds a cluster", dir);
    checkArgument(!Files.isRegularFile(dir), "%s is a file, not a folder", dir);
    checkArgument(
        !holdsData(dir),
        "%s holds nodes' data but no cluster.json; put that file back, or use another folder",
        dir);
    // Checked first, because a cluster keeps its ports once they are written down.
    int count = Ports.needed(plan.topology());
    OptionalInt taken = Ports.firstTaken(plan.basePort(), count);
    if (taken.isPresent()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "Port %d is in use or not allowed, and the cluster needs %d to %d; choose another base port",
              taken.getAsInt(),
              plan.basePort(),
              plan.basePort() + count - 1));
    }
    DurableFiles.createFolder(dir);
    LayoutWriter.of(dir.toRealPath(), plan).write();
    return open(dir);
  }

  /** Opens the folder of a cluster that was laid out earlier. */
  public static Layout open(Path dir) throws IOException {
    ClusterFile cluster = readClusterFile(dir);
    if (isBundle(dir)) {
      return openBundle(dir, cluster);
    }
    checkArgument(
        cluster.caPem() == null,
        "The nodes of the cluster in %s run on its hosts; run this there, on the host's bundle",
        dir);
    Layout layout =
        new Layout(
            dir.toRealPath(), cluster, cluster.nodes().stream().map(NodeSpec::name).toList());
    // The paths inside are absolute, so the nodes of a copy would run on the original's data.
    NodeSpec first = layout.cluster().nodes().get(0);
    checkArgument(
        layout.folder(first.name()).pidFile().equals(Path.of(first.pidFile())),
        "The cluster in %s was moved or copied from elsewhere: it names %s",
        dir,
        first.pidFile());
    return layout;
  }

  /** Whether the folder is one host's part of a cluster, from {@link Deployment}. */
  public static boolean isBundle(Path dir) {
    return Files.exists(HostFile.in(dir));
  }

  private static Layout openBundle(Path dir, ClusterFile cluster) throws IOException {
    HostFile host = Json.read(HostFile.in(dir), HostFile.class);
    Path home = Path.of(host.dir());
    checkArgument(
        Files.exists(home) && Files.isSameFile(home, dir),
        "The bundle in %s belongs in %s on %s; copy it there",
        dir,
        home,
        host.address());
    return new Layout(home, cluster, host.nodes());
  }

  private static boolean holdsData(Path dir) throws IOException {
    Path nodes = NodeFolder.parent(dir);
    if (!Files.isDirectory(nodes)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(nodes, DATA_DEPTH)) {
      return files.anyMatch(file -> nodes.relativize(file).getNameCount() == DATA_DEPTH);
    }
  }

  public NodeSpec spec(String node) {
    return cluster.map().node(node);
  }

  /** Whether the node is an external store's agent, which that store's team starts. */
  public boolean isAgent(String node) {
    String store = spec(node).store();
    return store != null
        && !spec(node).hub()
        && cluster.map().store(store).kind() == StoreKind.EXTERNAL;
  }

  void checkHere(String node) {
    NodeSpec spec = spec(node);
    checkArgument(nodes.contains(node), "%s runs on another host, at %s", node, spec.http());
  }

  public NodeFolder folder(String node) {
    checkHere(node);
    return NodeFolder.of(dir, node);
  }

  public NodeConfig config(String node) {
    return NodeConfig.read(folder(node).config());
  }

  /**
   * Gives a seal key to the authority of a one-machine cluster that 0.2.0 or earlier created. A
   * deployment gets its key from {@code init}.
   */
  synchronized void addSealKey(String starting) throws IOException {
    if (spec(starting).store() != null || isBundle(dir) || config(starting).sealKey() != null) {
      return;
    }
    List<NodeConfig> members =
        cluster.map().authority().stream().map(member -> config(member.name())).toList();
    String key =
        members.stream()
            .flatMap(member -> Stream.ofNullable(member.sealKey()))
            .findFirst()
            .orElseGet(Secrets::token);
    for (NodeConfig member : members) {
      if (member.sealKey() == null) {
        Secrets.write(folder(member.name()).config(), member.withSealKey(key));
      }
    }
  }

  public Topology topology() {
    Set<String> standbys =
        cluster.nodes().stream()
            .filter(NodeSpec::standby)
            .map(NodeSpec::store)
            .collect(Collectors.toSet());
    return new Topology(
        cluster.map().authority().stream().map(NodeSpec::shard).toList(),
        cluster.stores(),
        standbys,
        cluster.map().hubs().size());
  }

  public int basePort() {
    return URI.create(cluster.nodes().get(0).http()).getPort();
  }
}
