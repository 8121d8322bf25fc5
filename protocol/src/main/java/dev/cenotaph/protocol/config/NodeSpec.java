package dev.cenotaph.protocol.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one node is.
 *
 * @param store null for an authority node
 * @param shard the number that ends the node's name
 * @param http the base URL of its HTTP API
 * @param rpc host and port of its gRPC API
 * @param raft on an authority node, host and port for the fence group, then for the audit group
 * @param dataDir an absolute path on the node's host, as is {@code pidFile}
 */
public record NodeSpec(
    String name,
    @Nullable String store,
    int shard,
    String http,
    String rpc,
    List<String> raft,
    String dataDir,
    String pidFile) {}
