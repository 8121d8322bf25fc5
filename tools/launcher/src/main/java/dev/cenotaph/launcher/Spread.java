package dev.cenotaph.launcher;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One search for hosts for a store's nodes, with no two copies of a shard on one host. It tries the
 * least loaded host first, and goes back when a later node has nowhere to go.
 */
final class Spread {
  /** Proving that there is no answer can take exponential time, and callers have other choices. */
  private static final int MAX_TRIES = 20_000;

  private final StoreSpec store;
  private final List<Host> open;
  private final int mostInAZone;
  private final Multiset<Host> load;
  private final Multiset<Host> own = HashMultiset.create();
  private final Map<Integer, Host> chosen = new HashMap<>();
  private final List<List<Integer>> shardsOn;
  private int tries;

  /**
   * @param open the hosts that may be given nodes
   * @param load the {@link #weight} of the other stores' nodes on each host
   * @param mostInAZone how many copies of a shard one zone may have
   */
  Spread(StoreSpec store, List<Host> open, Multiset<Host> load, int mostInAZone) {
    this.store = store;
    this.open = open;
    this.load = load;
    this.mostInAZone = mostInAZone;
    shardsOn = IntStream.range(0, store.nodeCount()).mapToObj(store::shardsOn).toList();
  }

  /** A node's copies, with those that it first leads counted twice. */
  static int weight(StoreSpec store, int node) {
    return store.shardsOn(node).stream()
        .mapToInt(shard -> store.nodesOf(shard).get(0) == node ? 2 : 1)
        .sum();
  }

  /** A host for each node's number, which keeps those that are {@code fixed}. */
  Optional<Map<Integer, Host>> around(Map<Integer, Host> fixed) {
    for (Map.Entry<Integer, Host> node : fixed.entrySet()) {
      if (!fits(node.getKey(), node.getValue())) {
        return Optional.empty();
      }
      chosen.put(node.getKey(), node.getValue());
      own.add(node.getValue());
    }
    return placeFrom(0) ? Optional.of(chosen) : Optional.empty();
  }

  private boolean placeFrom(int node) {
    if (node == store.nodeCount()) {
      return true;
    }
    if (chosen.containsKey(node)) {
      return placeFrom(node + 1);
    }
    List<Host> choices =
        open.stream()
            .filter(host -> fits(node, host))
            .sorted(comparingInt((Host host) -> own.count(host)).thenComparingInt(load::count))
            .toList();
    for (Host host : choices) {
      if (tries++ > MAX_TRIES) {
        return false;
      }
      chosen.put(node, host);
      own.add(host);
      if (placeFrom(node + 1)) {
        return true;
      }
      chosen.remove(node);
      own.remove(host);
    }
    return false;
  }

  private boolean fits(int node, Host host) {
    for (int shard : shardsOn.get(node)) {
      List<Host> others =
          store.nodesOf(shard).stream().map(chosen::get).filter(Objects::nonNull).toList();
      if (others.contains(host)
          || others.stream().filter(host::sharesZone).count() >= mostInAZone) {
        return false;
      }
    }
    return true;
  }
}
