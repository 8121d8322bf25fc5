package dev.cenotaph.authority.state;

import static java.util.Comparator.comparingLong;

import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rebuilds shards' states when the authority is recovered.
 *
 * <p>The newest state that survives may not be the last there was, so no set is taken at its word.
 * Every copy becomes a member, and any two may have committed together. A member's ids may come
 * from a state of any age: a log that was once in sync has since lost nothing that it acknowledged,
 * and ids that match nothing only make a takeover wait for more copies, or stop.
 *
 * @param known states of any shards, from the copies and from the authority's disks and backup
 * @param number above any version or epoch that the lost state can have reached
 */
record ShardRecovery(List<ShardState> known, long number) {
  ShardState rebuild(ShardState held) {
    if (held.getCopiesCount() == 1) {
      return held.toBuilder().setVersion(number).build();
    }
    List<String> nodes = held.getCopiesList().stream().map(CopyPlace::getNode).toList();
    List<CopyProcess> newestFirst =
        Stream.concat(known.stream(), Stream.of(held))
            .filter(state -> state.getShard() == held.getShard())
            .sorted(comparingLong(ShardState::getVersion).reversed())
            .flatMap(state -> state.getInSyncList().stream())
            .filter(member -> nodes.contains(member.getNode()))
            .toList();
    // The last known primary stays first.
    Set<String> order = new LinkedHashSet<>();
    newestFirst.forEach(member -> order.add(member.getNode()));
    order.addAll(nodes);
    ShardState.Builder state =
        ShardState.newBuilder()
            .setShard(held.getShard())
            .setVersion(number)
            .setEpoch(number)
            .setAnyPair(true)
            .addAllCopies(held.getCopiesList());
    order.forEach(node -> state.addInSync(ids(node, newestFirst)));
    return state.build();
  }

  /** An earlier recovery may have listed the node with no ids, which must not hide older ones. */
  private static CopyProcess ids(String node, List<CopyProcess> newestFirst) {
    return newestFirst.stream()
        .filter(member -> member.getNode().equals(node) && member.getLogId() != 0)
        .findFirst()
        .orElse(CopyProcess.newBuilder().setNode(node).build());
  }
}
