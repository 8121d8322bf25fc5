package dev.cenotaph.launcher;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Makes tokens, and writes the files that hold them. */
final class Secrets {
  private Secrets() {}

  static String token() {
    return Grant.newToken();
  }

  static ClusterFile.Tokens tokens() {
    return new ClusterFile.Tokens(token(), token(), token());
  }

  static List<Grant> grants(ClusterFile.Tokens tokens, Map<String, String> nodeTokens) {
    List<Grant> grants = new ArrayList<>();
    grants.add(Grant.of("operator", Role.OPERATOR, tokens.operator()));
    grants.add(Grant.of("auditor", Role.AUDITOR, tokens.auditor()));
    grants.add(Grant.of("writer", Role.WRITER, tokens.writer()));
    grants.addAll(nodeGrants(nodeTokens));
    return grants;
  }

  static List<Grant> nodeGrants(Map<String, String> nodeTokens) {
    return nodeTokens.entrySet().stream()
        .map(node -> Grant.of(node.getKey(), Role.NODE, node.getValue()))
        .toList();
  }

  /** Creates a folder that only its owner can enter. */
  static void createFolder(Path folder) throws IOException {
    DurableFiles.createFolder(folder);
    PrivateFiles.restrict(folder);
  }

  /**
   * Writes ports.json, the apps' file, which has only the writer's token, and then cluster.json.
   */
  static void writeCluster(Path dir, ClusterFile all) throws IOException {
    GivenPorts.in(dir).with(all.nodes()).write(dir);
    ClusterFile.Tokens writer = new ClusterFile.Tokens("", "", all.tokens().writer());
    write(
        dir.resolve("app.json"),
        new ClusterFile(
            all.format(), all.clusterId(), all.stores(), all.nodes(), writer, all.caPem()));
    write(Layout.clusterFile(dir), all);
  }

  /** Replaces a file, in one step, with JSON that only its owner can read. */
  static void write(Path file, Object contents) throws IOException {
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
