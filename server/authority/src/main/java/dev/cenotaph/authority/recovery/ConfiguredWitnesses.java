package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import java.util.Set;

/**
 * Whatever may have witnessed an erasure, by a member's configuration.
 *
 * @param processes the names of the store nodes, hubs and second agents
 * @param archive whether the members keep one
 */
record ConfiguredWitnesses(Set<String> processes, boolean archive) {
  static ConfiguredWitnesses of(NodeConfig config) {
    return new ConfiguredWitnesses(
        config.cluster().nodes().stream()
            .filter(node -> node.store() != null)
            .map(NodeSpec::name)
            .collect(toSet()),
        config.archive() != null);
  }
}
