package dev.cenotaph.store.copies;

import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a move asks of a shard's primary. The new copy follows without counting until it has caught
 * up and swept, and then takes the old one's place in the in-sync set, in one change.
 *
 * @param self the primary's node
 */
record Swap(ShardState state, String self) {
  /** Whether the primary is to be the shard's only copy, and so needs no follower. */
  boolean leavesPrimaryAlone() {
    return state.getCopiesCount() == 2 && arriving().getNode().equals(self);
  }

  /**
   * Whether this is either end of an only copy's move, and in sync. It then has every committed
   * write, so the shard can go on with it alone, as before the move.
   */
  boolean canStandAlone() {
    return state.getCopiesCount() == 2
        && ShardMaps.arriving(state).isPresent()
        && state.getInSyncList().stream().anyMatch(member -> member.getNode().equals(self));
  }

  /** Those of the followers that belong in the set, given which ones have swept. */
  List<CopyProcess> choose(List<CopyProcess> followers, Predicate<CopyProcess> swept) {
    CopyPlace arriving = arriving();
    if (leavesPrimaryAlone()) {
      return List.of();
    }
    List<CopyProcess> withoutNew = without(followers, arriving.getNode());
    List<CopyProcess> withoutOld = without(followers, arriving.getReplaces());
    if (withoutNew.size() == followers.size()) {
      return arriving.getNode().equals(self) && !withoutOld.isEmpty() ? withoutOld : followers;
    }
    if (withoutNew.isEmpty() && state.getInSyncCount() > 1) {
      return followers;
    }
    boolean fit = followers.stream().filter(one -> !withoutNew.contains(one)).allMatch(swept);
    return fit && withoutOld.size() < StoreSpec.REPLICATED ? withoutOld : withoutNew;
  }

  /** The nodes to which the primary has been asked to hand the shard over. */
  Predicate<String> successors() {
    return node -> arriving().getReplaces().equals(self) || node.equals(state.getPreferred());
  }

  private CopyPlace arriving() {
    return ShardMaps.arriving(state).orElse(CopyPlace.getDefaultInstance());
  }

  private static List<CopyProcess> without(List<CopyProcess> followers, String node) {
    return followers.stream().filter(one -> !one.getNode().equals(node)).toList();
  }
}
