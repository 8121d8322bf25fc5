package dev.cenotaph.protocol.config;

import com.google.common.base.Strings;
import dev.cenotaph.protocol.v1.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one node is.
 *
 * @param store null for an authority node, and {@link Hubs#LABEL} for a hub
 * @param name for the second agent of an external store's node, that node's and {@code -standby}
 * @param shard the number in the node's name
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
  private static final String STANDBY = "-standby";

  public static String standbyName(String node) {
    return node + STANDBY;
  }

  /** A node of which only the authority has told. {@code number} ends its name. */
  public static NodeSpec heardOf(NodeAddress address, @Nullable String store, int number) {
    return new NodeSpec(address.getName(), store, number, "", "", List.of(), "", "").at(address);
  }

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

  /** The address with no version. */
  public NodeAddress address() {
    return NodeAddress.newBuilder()
        .setName(name)
        .setHttp(Strings.nullToEmpty(http))
        .setRpc(rpc)
        .setFrames(Strings.nullToEmpty(frames))
        .build();
  }

  /** The same node at another address. */
  public NodeSpec at(NodeAddress moved) {
    return new NodeSpec(
        name,
        store,
        shard,
        moved.getHttp(),
        moved.getRpc(),
        Strings.emptyToNull(moved.getFrames()),
        raft,
        dataDir,
        pidFile);
  }

  public boolean hub() {
    return Hubs.LABEL.equals(store);
  }

  /** Whether it is laid out as a second agent. Either agent may be the one in charge. */
  public boolean standby() {
    return name.endsWith(STANDBY);
  }

  /**
   * The name by which the authority knows this process. An agent and its standby share one name and
   * one token.
   */
  public String identity() {
    return identityOf(name);
  }

  /** The {@link #identity} of the process with this name. */
  public static String identityOf(String name) {
    return name.endsWith(STANDBY) ? name.substring(0, name.length() - STANDBY.length()) : name;
  }
}
