package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.v1.Token;
import java.util.List;

/**
 * What the authority is told of a store that joins a running cluster.
 *
 * @param nodes in shard order
 * @param grants for those nodes, in the same order
 */
public record StoreJoin(StoreSpec spec, List<NodeSpec> nodes, List<Grant> grants) {
  private static final int MAX_SHARDS = 1000;

  public StoreJoin {
    checkArgument(
        spec != null && nodes != null && grants != null, "spec, nodes and grants are required");
    checkArgument(spec.shards() <= MAX_SHARDS, "a store joins with up to %s shards", MAX_SHARDS);
    checkArgument(
        nodes.size() == spec.shards() && grants.size() == spec.shards(),
        "each shard needs one node and one grant");
    for (int shard = 0; shard < spec.shards(); shard++) {
      String name = spec.nodeName(shard);
      NodeSpec node = nodes.get(shard);
      checkArgument(
          node != null
              && name.equals(node.name())
              && spec.name().equals(node.store())
              && node.shard() == shard
              && node.rpc() != null
              && HostAndPort.fromString(node.rpc()).hasPort(),
          "node %s must be %s, with the host and port of its gRPC API",
          shard,
          name);
      Grant grant = grants.get(shard);
      checkArgument(
          grant != null
              && name.equals(grant.name())
              && grant.role() == Role.NODE
              && grant.tokenSha256() != null
              && grant.tokenSha256().matches("[0-9a-f]{64}"),
          "grant %s must be for the node %s, with its token's SHA-256 in hex",
          shard,
          name);
    }
  }

  /**
   * The grants for the roll. A replica's name its primary, whose configuration does not know it.
   */
  public List<Token> tokens() {
    List<String> follows = spec.primary() == null ? List.of() : List.of(spec.primary());
    return grants.stream()
        .map(grant -> new Grant(grant.name(), Role.NODE, grant.tokenSha256(), follows).toMessage())
        .toList();
  }
}
