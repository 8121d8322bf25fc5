package dev.cenotaph.bench.faults;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.bench.workload.Stores;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals the nodes into groups that stand for machines, as evenly as it can. The authority's nodes
 * take the machines in order, and no machine has two copies of a shard.
 */
final class Machines {
  private static final int NOWHERE = -1;

  /** A deal that exists takes about a try a node. Proving that none does could take for ever. */
  private static final int MOST_TRIES = 100_000;

  private final Stores stores;
  private final int[] machineOf;
  private final int[] load;
  private int tries;

  Machines(Stores stores, int count) {
    this.stores = stores;
    machineOf = new int[stores.cluster().nodes().size()];
    Arrays.fill(machineOf, NOWHERE);
    load = new int[count];
    int[] members = nodesOf(-1);
    for (int machine = 0; machine < members.length; machine++) {
      checkArgument(machine < count, "topology.machines is below the number of authority nodes");
      machineOf[members[machine]] = machine;
      load[machine]++;
    }
    for (int store : stores.all().toArray()) {
      checkArgument(
          deal(nodesOf(store), 0),
          "%s machines cannot keep the copies of each shard of %s apart; raise topology.machines",
          count,
          stores.name(store));
    }
  }

  int of(int node) {
    return machineOf[node];
  }

  List<Integer> nodesOn(int machine) {
    return IntStream.range(0, machineOf.length).filter(n -> of(n) == machine).boxed().toList();
  }

  private int[] nodesOf(int store) {
    return IntStream.range(0, machineOf.length).filter(n -> stores.storeOf(n) == store).toArray();
  }

  private boolean deal(int[] nodes, int next) {
    if (next == nodes.length) {
      return true;
    }
    int node = nodes[next];
    List<Integer> taken =
        stores.shardsOn(node).stream().flatMap(s -> s.nodes().stream()).map(this::of).toList();
    List<Integer> free =
        IntStream.range(0, load.length)
            .boxed()
            .filter(machine -> !taken.contains(machine))
            .sorted(Comparator.comparingInt(machine -> load[machine]))
            .toList();
    for (int i = 0; i < free.size() && tries++ < MOST_TRIES; i++) {
      machineOf[node] = free.get(i);
      load[free.get(i)]++;
      if (deal(nodes, next + 1)) {
        return true;
      }
      load[free.get(i)]--;
      machineOf[node] = NOWHERE;
    }
    return false;
  }
}
