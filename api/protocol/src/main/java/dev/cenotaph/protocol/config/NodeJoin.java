package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.Token;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the authority is told of a node that joins a store with no copy. */
public record NodeJoin(
    NodeSpec node,
    String tokenSha256,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
  public NodeJoin {
    checkArgument(
        node != null
            && node.store() != null
            && node.shard() >= 0
            && (node.store() + "-" + node.shard()).equals(node.name()),
        "a node's name is its store's, a hyphen and its number");
    checkArgument(
        node.http() != null && node.rpc() != null && HostAndPort.fromString(node.rpc()).hasPort(),
        "a node needs the addresses of its HTTP and gRPC APIs");
    checkArgument(
        tokenSha256 != null && tokenSha256.matches("[0-9a-f]{64}"),
        "token_sha256 is the SHA-256 of the node's token, in hex");
  }

  public static NodeJoin of(NodeSpec node, String token, @Nullable String zone) {
    return new NodeJoin(node, Grant.of(node.name(), Role.NODE, token).tokenSha256(), zone);
  }

  public NodeAddress address() {
    return node.address().toBuilder().setZone(Strings.nullToEmpty(zone)).build();
  }

  /** See {@link StoreJoin#tokens}. */
  public Token token(StoreSpec store) {
    List<String> follows = Stream.ofNullable(store.primary()).toList();
    Token token = new Grant(node.name(), Role.NODE, tokenSha256, follows).toMessage();
    return token.toBuilder().setJoinedEmpty(true).build();
  }
}
