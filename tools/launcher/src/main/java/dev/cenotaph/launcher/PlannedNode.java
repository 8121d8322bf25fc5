package dev.cenotaph.launcher;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node of a topology, before it is given an address. The store is null for an authority node.
 */
record PlannedNode(String name, @Nullable String store, int shard) {
  static PlannedNode of(NodeSpec node) {
    return new PlannedNode(node.name(), node.store(), node.shard());
  }

  static PlannedNode of(StoreSpec store, int number) {
    return new PlannedNode(store.nodeName(number), store.name(), number);
  }

  static PlannedNode ofAuthority(int number) {
    return new PlannedNode("authority-" + number, null, number);
  }

  int ports() {
    return store == null ? Ports.PER_AUTHORITY_NODE : Ports.PER_STORE_NODE;
  }

  /** The node with its ports from {@code port} up, and its folder under {@code dir}. */
  NodeSpec at(String httpScheme, String httpHost, String host, int port, Path dir) {
    NodeFolder folder = NodeFolder.of(dir, name);
    return new NodeSpec(
        name,
        store,
        shard,
        httpScheme + "://" + address(httpHost, port),
        address(host, port + 1),
        address(host, port + 2),
        store == null ? List.of(address(host, port + 3), address(host, port + 4)) : List.of(),
        folder.data().toString(),
        folder.pidFile().toString());
  }

  private static String address(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }
}
