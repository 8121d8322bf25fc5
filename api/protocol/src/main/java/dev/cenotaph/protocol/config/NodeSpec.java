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
 * @param frames host and port at which it serves the same API as frames, or null if it does not
 * @param raft on an authority node, host and port for the fence group, then for the audit group
 * @param dataDir an absolute path on the node's host, as is {@code pidFile}
 */
public record NodeSpec(
    String name,
    @Nullable String store,
    int shard,
    String http,
    String rpc,
    @Nullable String frames,
    List<String> raft,
    String dataDir,
    String pidFile) {
  /** A node that is reached over gRPC alone. */
  public NodeSpec(
      String name,
      @Nullable String store,
      int shard,
      String http,
      String rpc,
      List<String> raft,
      String dataDir,
      String pidFile) {
    this(name, store, shard, http, rpc, null, raft, dataDir, pidFile);
  }
}
