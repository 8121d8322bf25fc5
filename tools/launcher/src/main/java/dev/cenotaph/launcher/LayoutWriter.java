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

/** Writes the files of a new cluster. cluster.json comes last, so that it marks a whole layout. */
final class LayoutWriter {
  private final Path dir;
  private final Plan plan;

  LayoutWriter(Path dir, Plan plan) {
    this.dir = dir;
    this.plan = plan;
  }

  void write() throws IOException {
    List<NodeSpec> nodes = placeNodes();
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
    write(dir, cluster, nodeTokens, Secrets.grants(tokens, nodeTokens));
  }

  /** Writes every node's configuration, and then cluster.json. */
  static void write(
      Path dir, ClusterFile cluster, Map<String, String> nodeTokens, List<Grant> grants)
      throws IOException {
    List<Webhook> webhooks = WebhooksFile.read(dir);

    Secrets.createFolder(NodeFolder.parent(dir));
    for (NodeSpec node : cluster.nodes()) {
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
              null));
    }
    DurableFiles.sync(NodeFolder.parent(dir));
    Secrets.write(Layout.clusterFile(dir), cluster);
  }

  private List<NodeSpec> placeNodes() {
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
