package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.UnaryOperator;

/**
 * What a new cluster on this machine is to look like. Every node listens on 127.0.0.1.
 *
 * @param host from a node's name to the host name in its gRPC and Raft addresses
 */
public record Plan(Topology topology, int basePort, UnaryOperator<String> host) {
  public Plan {
    int highestBase = Ports.HIGHEST + 1 - Ports.needed(topology);
    checkArgument(
        basePort >= 1 && basePort <= highestBase,
        "The base port must be 1 to %s for this topology, not %s",
        highestBase,
        basePort);
  }

  public Plan(Topology topology, int basePort) {
    this(topology, basePort, node -> Ports.LOOPBACK);
  }
}
