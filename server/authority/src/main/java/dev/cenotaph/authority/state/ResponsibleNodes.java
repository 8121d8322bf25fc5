package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.protocol.v1.Lapse;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes of one store that answer for an erasure: the shard that owns the subject, and any other
 * on which a row of it has been found.
 */
record ResponsibleNodes(Member owner, long position, List<NodeState> nodes, ProgressTable records) {
  boolean confirmed() {
    if (!nodes.get(owner.number()).progress().contains(position) || retiredWithKeptRows()) {
      return false;
    }
    int first = owner.store().getFirstNode();
    for (int node = first; node < first + owner.store().getShards(); node++) {
      if (nodes.get(node).kept().withholds(position)) {
        return false;
      }
    }
    return true;
  }

  /** Such a store never counted zero, and nobody will see the rows go. */
  private boolean retiredWithKeptRows() {
    return owner.store().hasRetired()
        && records.inspections().leftovers(owner.number(), position).getRetainedCount() > 0;
  }

  /** Oldest first. */
  List<Lapse> lapses() {
    return finders()
        .boxed()
        .flatMap(node -> records.custody().lapses(node, position).stream())
        .sorted(Comparator.comparingLong(Lapse::getNumber))
        .toList();
  }

  /**
   * 0 until all of them have purged it. A purge follows the verification, so it is never given an
   * earlier time, even if a node's clock was set back between the two.
   */
  long purgedAtMs() {
    long latest = 0;
    for (int node : IntStream.concat(IntStream.of(owner.number()), finders()).toArray()) {
      if (!nodes.get(node).kept().purged().contains(position)) {
        return 0;
      }
      latest = Math.max(latest, records.custody().purgedAtMs(node, position));
    }
    if (nodes.get(owner.number()).progress().contains(position)) {
      latest = Math.max(latest, records.verification(owner.number(), position).getAtMs());
    }
    return lapses().stream().mapToLong(Lapse::getVerifiedAgainAtMs).reduce(latest, Math::max);
  }

  private IntStream finders() {
    int first = owner.store().getFirstNode();
    return IntStream.range(first, first + owner.store().getShards())
        .filter(node -> nodes.get(node).kept().everLapsed().contains(position));
  }
}
