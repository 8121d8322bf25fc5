package dev.cenotaph.store.copies;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether some copies' logs between them hold all that a shard has committed.
 *
 * <p>Each committed frame is with a pair of the in-sync set. A member that has not restarted speaks
 * for its pairs. One that has may be on an old disk, so then both must be heard. One with another
 * log is not heard at all.
 */
record Coverage(ShardState state, Collection<CopyProcess> heard) {
  private record Pair(CopyProcess one, CopyProcess other) {}

  boolean isComplete() {
    return gap() == null;
  }

  /** Which writes may be missing, or null if none can be. */
  @Nullable String gap() {
    List<CopyProcess> set = state.getInSyncList();
    if (set.size() == 1 && !answers(set.get(0))) {
      return "Only " + set.get(0).getNode() + " has held this shard";
    }
    if (state.getAnyPair() && set.size() == 2) {
      return gapInRecoveredMove();
    }
    // No survivor knew a set of this new child, so whichever of all its logs is best has every
    // write.
    if (state.getAnyPair()
        && state.getSplit() == SplitPhase.CUTTING
        && set.stream().allMatch(member -> member.getLogId() == 0 && answers(member))) {
      return null;
    }
    return pairsOfRestarted().stream()
        .filter(pair -> !(hasLog(pair.one) && hasLog(pair.other)))
        .map(
            pair ->
                "Confirmed writes may be only with %s, which %s, and %s, which %s"
                    .formatted(
                        pair.one.getNode(), fate(pair.one), pair.other.getNode(), fate(pair.other)))
        .findFirst()
        .orElse(null);
  }

  /** Whether it is complete by members that have not restarted, and so relies on no disk. */
  boolean isVouchedFor() {
    List<CopyProcess> set = state.getInSyncList();
    if (set.size() <= 1 || (state.getAnyPair() && set.size() == 2)) {
      return !set.isEmpty() && heard.containsAll(set);
    }
    return pairsOfRestarted().isEmpty();
  }

  /** The pairs that may have committed a frame, and of which neither process is heard. */
  private List<Pair> pairsOfRestarted() {
    List<CopyProcess> set = state.getInSyncList();
    List<Pair> pairs = new ArrayList<>();
    int firsts = state.getAnyPair() ? set.size() : Math.min(1, set.size());
    for (int i = 0; i < firsts; i++) {
      CopyProcess one = set.get(i);
      for (CopyProcess other : set.subList(i + 1, set.size())) {
        if (!heard.contains(one) && !heard.contains(other)) {
          pairs.add(new Pair(one, other));
        }
      }
    }
    return pairs;
  }

  /** An only copy was moving. The lost state may have let either of the two commit alone. */
  private @Nullable String gapInRecoveredMove() {
    return state.getInSyncList().stream()
        .filter(end -> !(end.getLogId() == 0 ? answers(end) : hasLog(end)))
        .map(
            end ->
                "The authority was recovered during a move. Confirmed writes may be only with %s, which %s"
                    .formatted(end.getNode(), fate(end)))
        .findFirst()
        .orElse(null);
  }

  private boolean hasLog(CopyProcess member) {
    return member.getLogId() != 0
        && heard.stream()
            .anyMatch(copy -> sameNode(copy, member) && copy.getLogId() == member.getLogId());
  }

  private String fate(CopyProcess member) {
    if (hasLog(member)) {
      return "has restarted and cannot show that its disk is current";
    }
    return answers(member) ? "has lost its log" : "does not answer";
  }

  private boolean answers(CopyProcess member) {
    return heard.stream().anyMatch(copy -> sameNode(copy, member));
  }

  private static boolean sameNode(CopyProcess one, CopyProcess other) {
    return one.getNode().equals(other.getNode());
  }
}
