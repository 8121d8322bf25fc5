package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the node that merges each host's barriers. */
final class Relays {
  /** Up to this many store nodes, the authority can spare the CPU, and a relay only adds a step. */
  private static final int MOST_NODES_WITHOUT = 64;

  private final List<Host> hosts;
  private final boolean byDefault;

  /** An external store's agent does not relay. */
  private final List<PlannedNode> candidates;

  Relays(Topology topology, List<Host> hosts) {
    this.hosts = hosts;
    byDefault =
        topology.stores().stream().mapToInt(StoreSpec::nodeCount).sum() > MOST_NODES_WITHOUT;
    candidates =
        topology.stores().stream()
            .filter(store -> store.kind() != StoreKind.EXTERNAL)
            .flatMap(
                store -> store.nodeNumbers().stream().map(number -> PlannedNode.of(store, number)))
            .toList();
    hosts.stream().map(Host::relay).filter(Objects::nonNull).distinct().forEach(this::check);
  }

  /** The relay of a store node on this host, or null if it asks the authority itself. */
  @Nullable String of(Host host, String node) {
    String relay = of(host);
    return node.equals(relay) ? null : relay;
  }

  private @Nullable String of(Host host) {
    return host.relay() != null || !byDefault
        ? host.relay()
        : candidates.stream().filter(host::runs).map(PlannedNode::name).findFirst().orElse(null);
  }

  private void check(String relay) {
    List<PlannedNode> named =
        candidates.stream().filter(node -> node.name().equals(relay)).toList();
    checkArgument(!named.isEmpty(), "the relay \"%s\" is no node of a built-in store", relay);
    checkArgument(
        hosts.stream().anyMatch(host -> host.runs(named.get(0)) && relay.equals(of(host))),
        "%s is a relay, so its own host must name it as such",
        relay);
  }
}
