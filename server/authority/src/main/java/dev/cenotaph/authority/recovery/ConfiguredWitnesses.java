package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import java.util.Set;

/**
 * Whatever may have witnessed an erasure, by a member's configuration.
 *
 * @param processes the names of the store nodes, hubs and second agents
 * @param archivists the present members, if they keep an archive. A removed one's folder stays,
 *     stale.
 */
record ConfiguredWitnesses(Set<String> processes, Set<String> archivists) {
  static ConfiguredWitnesses of(NodeConfig config) {
    return new ConfiguredWitnesses(
        config.cluster().nodes().stream()
            .filter(node -> node.store() != null)
            .map(NodeSpec::name)
            .collect(toSet()),
        config.archive() == null
            ? Set.of()
            : config.cluster().authority().stream().map(NodeSpec::name).collect(toSet()));
  }
}
