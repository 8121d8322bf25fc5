package dev.cenotaph.launcher;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code ports.json}: every port that a node of the cluster has had. None goes to another store,
 * because a caller that names no store may keep an address for any length of time.
 */
record GivenPorts(int format, List<Run> runs) {
  private static final int FORMAT = 1;
  static final GivenPorts NONE = new GivenPorts(FORMAT, List.of());

  /** The store is null for an authority node. */
  record Run(String host, int first, int count, @Nullable String store) {
    static Run of(NodeSpec node) {
      return new Run(
          HostAndPort.fromString(node.rpc()).getHost(),
          URI.create(node.http()).getPort(),
          PlannedNode.of(node).ports(),
          node.store());
    }
  }

  GivenPorts {
    Formats.check(format, FORMAT);
  }

  /** Those in the file, and those of the nodes that the folder's cluster has now. */
  static GivenPorts in(Path dir) {
    GivenPorts saved = Files.exists(file(dir)) ? Json.read(file(dir), GivenPorts.class) : NONE;
    return Layout.exists(dir) ? saved.with(Layout.readClusterFile(dir).nodes()) : saved;
  }

  GivenPorts with(List<NodeSpec> nodes) {
    return new GivenPorts(
        FORMAT, Stream.concat(runs.stream(), nodes.stream().map(Run::of)).distinct().toList());
  }

  void write(Path dir) throws IOException {
    Secrets.write(file(dir), this);
  }

  /** Whether the node would have a port of another store's, if its own began at this one. */
  boolean bars(PlannedNode node, String host, int port) {
    return runs.stream()
        .filter(run -> run.host.equals(host) && !Objects.equals(run.store, node.store()))
        .anyMatch(run -> run.first < port + node.ports() && port < run.first + run.count);
  }

  private static Path file(Path dir) {
    return dir.resolve("ports.json");
  }
}
