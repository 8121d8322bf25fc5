package dev.cenotaph.authority.replication;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A node's configuration as a member of one Raft group.
 *
 * @param slot which of a node's Raft addresses the group uses
 */
record MemberConfig(NodeConfig config, String group, int slot, SnapshotInterval snapshots) {
  /** A snapshot is taken, and older log is dropped, after this many commands or bytes of them. */
  record SnapshotInterval(long commands, long bytes) {
    static final SnapshotInterval DEFAULT = new SnapshotInterval(50_000, 64 << 20);
  }

  String address(NodeSpec member) {
    return member.raft().get(slot);
  }

  Path folder() {
    return Replication.folder(config).resolve(group);
  }

  Set<String> others() {
    return othersOf(config);
  }

  static Set<String> othersOf(NodeConfig config) {
    return config.cluster().authority().stream()
        .map(NodeSpec::name)
        .filter(name -> !name.equals(config.name()))
        .collect(Collectors.toUnmodifiableSet());
  }
}
