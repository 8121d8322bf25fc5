package dev.cenotaph.launcher;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Webhook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the files of a cluster on this machine. */
final class LayoutWriter {
  private final Path dir;
  private final ClusterFile cluster;
  private final Map<String, String> nodeTokens;
  private final List<Grant> grants;
  private final @Nullable String sealKey;

  LayoutWriter(
      Path dir,
      ClusterFile cluster,
      Map<String, String> nodeTokens,
      List<Grant> grants,
      @Nullable String sealKey) {
    this.dir = dir;
    this.cluster = cluster;
    this.nodeTokens = nodeTokens;
    this.grants = grants;
    this.sealKey = sealKey;
  }

  /** For a new cluster, with new tokens. */
  static LayoutWriter of(Path dir, Plan plan) {
    List<NodeSpec> nodes = placeNodes(dir, plan);
    ClusterFile.Tokens tokens = Secrets.tokens();
    ClusterFile cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            UUID.randomUUID().toString(),
            plan.topology().stores(),
            nodes,
            tokens,
            null);
    Map<String, String> nodeTokens =
        Maps.toMap(Lists.transform(nodes, NodeSpec::identity), node -> Secrets.token());
    return new LayoutWriter(
        dir, cluster, nodeTokens, Secrets.grants(tokens, nodeTokens), Secrets.token());
  }

  /** Writes every node's configuration, and then cluster.json, which so marks a whole layout. */
  void write() throws IOException {
    writeNodes(cluster.nodes());
    Secrets.writeCluster(dir, cluster);
  }

  void writeNodes(List<NodeSpec> nodes) throws IOException {
    List<Webhook> webhooks = WebhooksFile.read(dir);

    Secrets.createFolder(NodeFolder.parent(dir));
    for (NodeSpec node : nodes) {
      NodeFolder folder = NodeFolder.of(dir, node.name());
      Files.createDirectories(folder.data());
      Secrets.write(
          folder.config(),
          new NodeConfig(
              NodeConfig.FORMAT,
              node.name(),
              cluster.map(),
              Ports.LOOPBACK,
              Objects.requireNonNull(nodeTokens.get(node.identity())),
              grants,
              null,
              node.store() == null ? null : createStoreFolders(folder),
              node.store() == null ? webhooks : List.of(),
              node.store() == null ? sealKey : null,
              node.store() == null ? ArchiveFile.read(dir) : null,
              null));
    }
    DurableFiles.sync(NodeFolder.parent(dir));
  }

  private static List<NodeSpec> placeNodes(Path dir, Plan plan) {
    List<NodeSpec> nodes = new ArrayList<>();
    int port = plan.basePort();
    for (PlannedNode node : plan.topology().places()) {
      nodes.add(node.at("http", Ports.LOOPBACK, plan.host().apply(node.name()), port, dir));
      port += node.ports();
    }
    return nodes;
  }

  private static NodeConfig.Folders createStoreFolders(NodeFolder folder) throws IOException {
    return new NodeConfig.Folders(
        Files.createDirectories(folder.log()).toString(),
        Files.createDirectories(folder.backups()).toString(),
        Files.createDirectories(folder.auditSpool()).toString());
  }
}
