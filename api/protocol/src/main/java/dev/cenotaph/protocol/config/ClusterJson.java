package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.util.StdConverter;
import dev.cenotaph.protocol.Formats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@link ClusterFile} as it is read. Up to 0.3.0, no store in the file gave its {@code copies} or
 * {@code nodes}. The nodes can be counted, and one whose shards had three copies listed an address
 * under {@code raft}, as an authority node does.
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

  static final class Reader extends StdConverter<ClusterJson, ClusterFile> {
    @Override
    public ClusterFile convert(ClusterJson json) {
      return json.read();
    }
  }

  private ClusterFile read() {
    return new ClusterFile(
        format,
        clusterId,
        stores.stream().map(this::withCopies).toList(),
        nodes.stream().map(node -> node.store() == null ? node : withoutRaft(node)).toList(),
        tokens,
        caPem);
  }

  private StoreSpec withCopies(StoreSpec store) {
    List<NodeSpec> own = nodes.stream().filter(node -> store.name().equals(node.store())).toList();
    if (own.isEmpty() || !store.mayHaveCopies() || store.roster() != null) {
      return store;
    }
    boolean replicated =
        own.stream().anyMatch(node -> node.raft() != null && !node.raft().isEmpty());
    return store.withCopies(replicated ? StoreSpec.REPLICATED : store.copies(), own.size());
  }

  private static NodeSpec withoutRaft(NodeSpec node) {
    return new NodeSpec(
        node.name(),
        node.store(),
        node.shard(),
        node.http(),
        node.rpc(),
        node.frames(),
        List.of(),
        node.dataDir(),
        node.pidFile());
  }
}
