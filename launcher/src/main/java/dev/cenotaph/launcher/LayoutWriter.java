package dev.cenotaph.launcher;

import com.google.common.io.BaseEncoding;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the files of a new cluster. cluster.json comes last, so that it marks a whole layout. */
final class LayoutWriter {
  private static final int TOKEN_BYTES = 24;

  private final Path dir;
  private final Plan plan;
  private final SecureRandom random = new SecureRandom();
  private int nextPort;

  LayoutWriter(Path dir, Plan plan) {
    this.dir = dir;
    this.plan = plan;
    nextPort = plan.basePort();
  }

  void write() throws IOException {
    List<NodeSpec> nodes = placeNodes();
    ClusterFile.Tokens tokens = new ClusterFile.Tokens(token(), token(), token());
    ClusterFile cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            UUID.randomUUID().toString(),
            plan.topology().stores(),
            nodes,
            tokens,
            null);
    List<String> nodeTokens = nodes.stream().map(node -> token()).toList();
    List<Grant> grants = new ArrayList<>();
    grants.add(Grant.of("operator", Role.OPERATOR, tokens.operator()));
    grants.add(Grant.of("auditor", Role.AUDITOR, tokens.auditor()));
    grants.add(Grant.of("writer", Role.WRITER, tokens.writer()));
    for (int i = 0; i < nodes.size(); i++) {
      grants.add(Grant.of(nodes.get(i).name(), Role.NODE, nodeTokens.get(i)));
    }

    DurableFiles.createFolder(NodeFolder.parent(dir));
    Files.setPosixFilePermissions(
        NodeFolder.parent(dir), PosixFilePermissions.fromString("rwx------"));
    for (int i = 0; i < nodes.size(); i++) {
      NodeSpec node = nodes.get(i);
      NodeFolder folder = NodeFolder.of(dir, node.name());
      Files.createDirectories(folder.data());
      writeSecret(
          folder.config(),
          new NodeConfig(
              NodeConfig.FORMAT,
              node.name(),
              cluster.map(),
              Ports.LOOPBACK,
              nodeTokens.get(i),
              grants,
              null,
              node.store() == null ? null : createStoreFolders(folder)));
    }
    DurableFiles.sync(NodeFolder.parent(dir));
    writeSecret(Layout.clusterFile(dir), cluster);
  }

  private List<NodeSpec> placeNodes() {
    List<NodeSpec> nodes = new ArrayList<>();
    for (int i = 0; i < plan.topology().authorityNodes(); i++) {
      nodes.add(place("authority-" + i, null, i));
    }
    for (StoreSpec store : plan.topology().stores()) {
      for (int shard = 0; shard < store.shards(); shard++) {
        nodes.add(place(store.nodeName(shard), store.name(), shard));
      }
    }
    return nodes;
  }

  private NodeSpec place(String name, @Nullable String store, int shard) {
    int port = nextPort;
    nextPort += store == null ? Ports.PER_AUTHORITY_NODE : Ports.PER_STORE_NODE;
    String host = plan.host().apply(name) + ":";
    NodeFolder folder = NodeFolder.of(dir, name);
    return new NodeSpec(
        name,
        store,
        shard,
        "http://" + Ports.LOOPBACK + ":" + port,
        host + (port + 1),
        store == null ? List.of(host + (port + 2), host + (port + 3)) : List.of(),
        folder.data().toString(),
        folder.pidFile().toString());
  }

  private static NodeConfig.Folders createStoreFolders(NodeFolder folder) throws IOException {
    return new NodeConfig.Folders(
        Files.createDirectories(folder.log()).toString(),
        Files.createDirectories(folder.backups()).toString(),
        Files.createDirectories(folder.auditSpool()).toString());
  }

  private String token() {
    byte[] bytes = new byte[TOKEN_BYTES];
    random.nextBytes(bytes);
    return BaseEncoding.base16().lowerCase().encode(bytes);
  }

  private static void writeSecret(Path file, Object contents) throws IOException {
    Path draft =
        Files.createTempFile(
            file.resolveSibling(""),
            "draft",
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(draft, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(contents));
    DurableFiles.sync(draft);
    DurableFiles.rename(draft, file);
  }
}
