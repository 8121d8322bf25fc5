package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.util.StdConverter;
import dev.cenotaph.protocol.Formats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@link ClusterFile} as it is written. The client of 0.1.0 refuses a file with a field that it
 * does not know, and must still reach the stores with one copy beside those with three. So no store
 * gives its {@code copies} or {@code nodes} here. The nodes can be counted, and one whose shards
 * have three copies lists the address at which it replicates under {@code raft}, as an authority
 * node does.
 */
record ClusterJson(
    int format,
    String clusterId,
    List<StoreSpec> stores,
    List<NodeSpec> nodes,
    ClusterFile.Tokens tokens,
    @Nullable String caPem) {
  ClusterJson {
    Formats.check(format, ClusterFile.FORMAT);
    checkArgument(stores != null && nodes != null, "stores and nodes are required");
  }

  static final class Writer extends StdConverter<ClusterFile, ClusterJson> {
    @Override
    public ClusterJson convert(ClusterFile file) {
      return of(file);
    }
  }

  static final class Reader extends StdConverter<ClusterJson, ClusterFile> {
    @Override
    public ClusterFile convert(ClusterJson json) {
      return json.read();
    }
  }

  private static ClusterJson of(ClusterFile file) {
    List<String> replicated =
        file.stores().stream().filter(store -> store.copies() > 1).map(StoreSpec::name).toList();
    return new ClusterJson(
        file.format(),
        file.clusterId(),
        file.stores().stream().map(store -> store.withCopies(1, 0)).toList(),
        file.nodes().stream()
            .map(
                node ->
                    node.store() != null && replicated.contains(node.store())
                        ? withRaft(node, List.of(node.rpc()))
                        : node)
            .toList(),
        file.tokens(),
        file.caPem());
  }

  private ClusterFile read() {
    return new ClusterFile(
        format,
        clusterId,
        stores.stream().map(this::withCopies).toList(),
        nodes.stream()
            .map(node -> node.store() == null ? node : withRaft(node, List.of()))
            .toList(),
        tokens,
        caPem);
  }

  private StoreSpec withCopies(StoreSpec store) {
    List<NodeSpec> own = nodes.stream().filter(node -> store.name().equals(node.store())).toList();
    if (own.isEmpty() || !store.mayHaveCopies()) {
      return store;
    }
    boolean replicated =
        own.stream().anyMatch(node -> node.raft() != null && !node.raft().isEmpty());
    return store.withCopies(replicated ? StoreSpec.REPLICATED : store.copies(), own.size());
  }

  private static NodeSpec withRaft(NodeSpec node, List<String> raft) {
    return new NodeSpec(
        node.name(),
        node.store(),
        node.shard(),
        node.http(),
        node.rpc(),
        node.frames(),
        raft,
        node.dataDir(),
        node.pidFile());
  }
}
