package dev.cenotaph.authority.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.StartRequest;
import java.net.URI;
import java.util.stream.Stream;

/** Checks the address that a starting node gives, since others will take their tokens there. */
final class StartAddresses {
  private static final int MAX_BYTES = 1024;

  private StartAddresses() {}

  /** Throws {@link IllegalArgumentException} unless it is the node's own, and safe to call. */
  static void check(StartRequest request, boolean tls) {
    NodeAddress address = request.getAddress();
    String node = request.getNode();
    checkArgument(
        address.getName().equals(node) || address.getName().equals(NodeSpec.standbyName(node)),
        "Node %s may give only its own address",
        node);
    checkArgument(
        address.getVersion() == 0 && address.getSerializedSize() <= MAX_BYTES,
        "An address has no version, and at most %s bytes",
        MAX_BYTES);
    HostAndPort rpc = HostAndPort.fromString(address.getRpc());
    URI http = URI.create(address.getHttp());
    checkArgument(
        rpc.hasPort()
            && (address.getFrames().isEmpty()
                || HostAndPort.fromString(address.getFrames()).hasPort())
            && (tls ? "https" : "http").equals(http.getScheme())
            && http.getRawAuthority() != null,
        "The address of %s is malformed",
        node);
    checkArgument(
        tls
            || Stream.of(address.getRpc(), address.getFrames(), http.getRawAuthority())
                .filter(port -> !port.isEmpty())
                .allMatch(port -> isLocal(HostAndPort.fromString(port).getHost())),
        "Without TLS every node is on loopback, and %s is not",
        node);
  }

  /** The bench gives its nodes this one name, which always means loopback, to cut their links. */
  private static boolean isLocal(String host) {
    return host.equals("localhost") || NodeConfig.isLoopback(host);
  }
}
