package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.v1.Token;
import java.util.List;

/**
 * What the authority is told of a store that joins a running cluster.
 *
 * @param nodes by number, with any standby somewhere after its node
 * @param grants one for each node, in order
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
        firsts.size() == spec.nodeCount() && grants.size() == spec.nodeCount(),
        "the store needs %s nodes, and a grant for each",
        spec.nodeCount());
    nodes.forEach(node -> check(spec, node));
    for (int number = 0; number < spec.nodeCount(); number++) {
      String name = spec.nodeName(number);
      checkArgument(name.equals(firsts.get(number).name()), "node %s must be %s", number, name);
      Grant grant = grants.get(number);
      checkArgument(
          grant != null
              && name.equals(grant.name())
              && grant.role() == Role.NODE
              && grant.tokenSha256() != null
              && grant.tokenSha256().matches("[0-9a-f]{64}"),
          "grant %s must be for the node %s, with its token's SHA-256 in hex",
          number,
          name);
    }
  }

  private static void check(StoreSpec spec, NodeSpec node) {
    checkArgument(
        spec.name().equals(node.store())
            && node.shard() < spec.nodeCount()
            && node.identity().equals(spec.nodeName(node.shard()))
            && node.rpc() != null
            && HostAndPort.fromString(node.rpc()).hasPort(),
        "node %s must be a node of %s, with the host and port of its gRPC API",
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
