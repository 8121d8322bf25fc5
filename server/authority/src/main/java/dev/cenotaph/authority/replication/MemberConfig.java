package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.members.Membership;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftPeer;

/**
 * A node's configuration as a member of one Raft group.
 *
 * @param slot which of a node's Raft addresses the group uses
 */
record MemberConfig(
    NodeConfig config, Grants grants, String group, int slot, SnapshotInterval snapshots) {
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

  UUID groupId() {
    return UUID.nameUUIDFromBytes((config.cluster().id() + "/" + group).getBytes(UTF_8));
  }

  Path storage() {
    return folder().resolve("log");
  }

  /** Where Ratis keeps its log's files, its term and its configuration. */
  Path segments() {
    return storage().resolve(groupId().toString()).resolve("current");
  }

  Membership members() {
    return grants.authority().orElse(config.cluster());
  }

  List<String> others() {
    return members().othersThan(config.name());
  }

  /** These nodes of a list, as Ratis names them. */
  List<RaftPeer> raftPeers(Membership list, List<String> names) {
    return names.stream()
        .map(
            name ->
                RaftPeer.newBuilder()
                    .setId(name)
                    .setAddress(address(list.locate(name, config.cluster())))
                    .build())
        .toList();
  }
}
