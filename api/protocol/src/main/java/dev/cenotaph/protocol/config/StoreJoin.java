package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.v1.Token;
import java.util.List;

/**
 * What the authority is told of a store that joins a running cluster.
 *
 * @param nodes in shard order, with any standby somewhere after its node
 * @param grants one for each shard, in order
 */
public record StoreJoin(StoreSpec spec, List<NodeSpec> nodes, List<Grant> grants) {
  private static final int MAX_SHARDS = 1000;

  public StoreJoin {
    checkArgument(
        spec != null && nodes != null && grants != null, "spec, nodes and grants are required");
    checkArgument(spec.shards() <= MAX_SHARDS, "a store joins with up to %s shards", MAX_SHARDS);
    checkArgument(
        nodes.stream().allMatch(node -> node != null && node.name() != null), "a node has no name");
    List<NodeSpec> firsts = nodes.stream().filter(node -> !node.standby()).toList();
    checkArgument(
        firsts.size() == spec.shards() && grants.size() == spec.shards(),
        "each shard needs one node and one grant");
    nodes.forEach(node -> check(spec, node));
    for (int shard = 0; shard < spec.shards(); shard++) {
      String name = spec.nodeName(shard);
      checkArgument(name.equals(firsts.get(shard).name()), "node %s must be %s", shard, name);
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

  private static void check(StoreSpec spec, NodeSpec node) {
    checkArgument(
        spec.name().equals(node.store())
            && node.shard() < spec.shards()
            && node.identity().equals(spec.nodeName(node.shard()))
            && node.rpc() != null
            && HostAndPort.fromString(node.rpc()).hasPort(),
        "node %s must be a shard of %s, with the host and port of its gRPC API",
        node.name(),
        spec.name());
    checkArgument(
        !node.standby() || spec.kind() == StoreKind.EXTERNAL,
        "only an external store has a standby");
  }

  /**
   * The grants as entries for the authority's token list. A replica's entries name its primary,
   * because the primary's own configuration does not know the new replica.
   */
  public List<Token> tokens() {
    List<String> follows = spec.primary() == null ? List.of() : List.of(spec.primary());
    return grants.stream()
        .map(grant -> new Grant(grant.name(), Role.NODE, grant.tokenSha256(), follows).toMessage())
        .toList();
  }
}
