package dev.cenotaph.launcher;

import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * {@code left-out.json}: the stores that a deployment had and its topology no longer lists. One may
 * have been left out by mistake, and then comes back with its hosts, ports and tokens.
 */
record LeftOutStores(int format, List<StoreSpec> stores, List<NodeSpec> nodes) {
  private static final int FORMAT = 1;

  LeftOutStores {
    Formats.check(format, FORMAT);
  }

  static LeftOutStores in(Path dir) {
    return Files.exists(file(dir))
        ? Json.read(file(dir), LeftOutStores.class)
        : new LeftOutStores(FORMAT, List.of(), List.of());
  }

  static LeftOutStores between(ClusterMap before, ClusterMap now) {
    List<StoreSpec> gone =
        before.stores().stream()
            .filter(old -> now.stores().stream().noneMatch(kept -> kept.name().equals(old.name())))
            .toList();
    return new LeftOutStores(
        FORMAT,
        gone,
        before.nodes().stream()
            .filter(node -> gone.stream().anyMatch(store -> store.name().equals(node.store())))
            .toList());
  }

  ClusterMap addedTo(ClusterMap map) {
    LeftOutStores lacked = between(new ClusterMap(map.id(), stores, nodes), map);
    return new ClusterMap(
        map.id(),
        Stream.concat(map.stores().stream(), lacked.stores.stream()).toList(),
        Stream.concat(map.nodes().stream(), lacked.nodes.stream()).toList());
  }

  void write(Path dir) throws IOException {
    Secrets.write(file(dir), this);
  }

  private static Path file(Path dir) {
    return dir.resolve("left-out.json");
  }
}
