package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeJoin;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreJoin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * New nodes for a cluster on this machine, on the ports after its last. They get their own folders
 * first, and enter the other files at {@link #commit}. An attempt that was interrupted between the
 * two may have told the authority their ports and tokens, so the next one keeps those.
 */
public final class Growth {
  private final Layout layout;
  private final ClusterMap map;
  private final Map<String, String> tokens;

  private Growth(Layout layout, ClusterMap map, Map<String, String> tokens) {
    this.layout = layout;
    this.map = map;
    this.tokens = tokens;
  }

  /** Writes the folders of the nodes that the topology has and the cluster lacks. */
  static Growth prepare(Layout layout, Topology topology) throws IOException {
    checkArgument(
        layout.cluster().caPem() == null,
        "Change the topology, and run \"cenotaph init\" again first");
    ClusterMap old = layout.cluster().map();
    Map<String, NodeConfig> drafts = drafts(layout);
    Map<String, String> tokens = new LinkedHashMap<>(ClusterEdits.nodeTokens(layout, old));
    int port =
        Stream.concat(old.nodes().stream(), drafts.values().stream().map(NodeConfig::self))
            .mapToInt(node -> URI.create(node.http()).getPort() + PlannedNode.of(node).ports())
            .max()
            .orElseThrow();
    List<NodeSpec> nodes = new ArrayList<>(old.nodes());
    for (PlannedNode node : topology.places()) {
      NodeConfig draft = drafts.get(node.name());
      if (draft != null) {
        nodes.add(draft.self());
        tokens.putIfAbsent(draft.self().identity(), draft.token());
      } else if (!layout.nodes().contains(node.name())) {
        port = Ports.nextFor(node, port, GivenPorts.in(layout.dir()));
        NodeSpec added = node.at("http", Ports.LOOPBACK, Ports.LOOPBACK, port, layout.dir());
        nodes.add(added);
        tokens.putIfAbsent(added.identity(), Grant.newToken());
        port += node.ports();
      }
    }
    ClusterMap map = new ClusterMap(old.id(), topology.stores(), List.copyOf(nodes));
    ClusterEdits.writerOf(layout, map, tokens)
        .writeNodes(nodes.subList(old.nodes().size(), nodes.size()));
    return new Growth(layout, map, tokens);
  }

  /** The configurations in the cluster's folder that cluster.json does not list. */
  private static Map<String, NodeConfig> drafts(Layout layout) throws IOException {
    Map<String, NodeConfig> drafts = new HashMap<>();
    for (Path folder : MoreFiles.listFiles(NodeFolder.parent(layout.dir()))) {
      String name = folder.getFileName().toString();
      Path file = new NodeFolder(folder).config();
      if (!layout.nodes().contains(name) && Files.exists(file)) {
        NodeConfig config = NodeConfig.read(file);
        if (config.name().equals(name)
            && config.cluster().id().equals(layout.cluster().clusterId())) {
          drafts.put(name, config);
        }
      }
    }
    return drafts;
  }

  /** What to tell the authority of a store as it will be. */
  public StoreJoin joinOf(String store) {
    return ClusterEdits.joinOf(map, store, node -> requireNonNull(tokens.get(node)));
  }

  /** What to tell the authority of a node that joins empty. */
  public NodeJoin joinOfNode(String node) {
    return NodeJoin.of(map.node(node), requireNonNull(tokens.get(node)), null);
  }

  /** Rewrites every node's configuration, and then cluster.json. */
  public void commit() throws IOException {
    ClusterEdits.writerOf(layout, map, tokens).write();
  }
}
