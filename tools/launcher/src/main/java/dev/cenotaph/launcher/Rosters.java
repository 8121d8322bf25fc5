package dev.cenotaph.launcher;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Roster;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Changes which nodes of a store a cluster's files have. */
public final class Rosters {
  private Rosters() {}

  /** The new node has a host and no ports, so the next {@link Placement} gives it some. */
  static ClusterMap withNode(ClusterMap map, String store, String host) {
    StoreSpec spec = map.store(store);
    String nowhere = HostAndPort.fromParts(host, 0).toString();
    NodeSpec added =
        new NodeSpec(
            spec.nodeName(spec.nextNode()),
            store,
            spec.nextNode(),
            "https://" + nowhere,
            nowhere,
            List.of(),
            "",
            "");
    return changed(
        map,
        spec.withRoster(Roster::withOneMore),
        Stream.concat(map.nodes().stream(), Stream.of(added)));
  }

  /**
   * Takes a drained node out. Its folder, which has no rows, stays. In a deployment this changes
   * only cluster.json, and the next {@code init} changes the bundles.
   */
  public static void remove(Path dir, String node) throws IOException {
    ClusterFile file = Layout.readClusterFile(dir);
    NodeSpec gone = file.map().node(node);
    ClusterMap map =
        changed(
            file.map(),
            file.map()
                .store(StoreSpec.storeOfNode(node))
                .withRoster(roster -> roster.without(gone.shard())),
            file.nodes().stream().filter(other -> !other.equals(gone)));
    if (file.caPem() == null) {
      Layout layout = Layout.open(dir);
      ClusterEdits.writerOf(layout, map, ClusterEdits.nodeTokens(layout, map)).write();
    } else {
      Secrets.writeCluster(
          dir,
          new ClusterFile(
              file.format(), map.id(), map.stores(), map.nodes(), file.tokens(), file.caPem()));
    }
  }

  private static ClusterMap changed(ClusterMap map, StoreSpec store, Stream<NodeSpec> nodes) {
    return new ClusterMap(
        map.id(),
        map.stores().stream().map(old -> old.name().equals(store.name()) ? store : old).toList(),
        nodes.toList());
  }
}
