package dev.cenotaph.authority.witness;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The witnesses' one rule: every set that may vouch for a restart meets every set that may witness
 * a change. These are the only two kinds of set, and the {@link Electorate} keeps the rule while
 * the rolls change. {@code models/witness.pml} checks it.
 *
 * <table>
 *   <caption>In each of the {@link Rolls}</caption>
 *   <tr><th>Any of these witnesses<th>All of these must vouch
 *   <tr><td>Half of the nodes<td>More than half of the nodes
 *   <tr><td>Every node of all stores but one<td>Nodes of two stores, if there are two
 *   <tr><td>Half of an only store's nodes and second agents<td>More than half of those
 * </table>
 */
public final class Quorums {
  private Quorums() {}

  /** The highest mark that has been witnessed, given the one that each process holds. */
  static long witnessed(Rolls rolls, ToLongFunction<String> holds) {
    return rolls.each().stream()
        .mapToLong(roll -> witnessed(roll, holds))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static long witnessed(Set<String> roll, ToLongFunction<String> holds) {
    Set<String> nodes = nodes(roll);
    return Longs.max(
        byHalf(nodes, holds), byAllButOneStore(nodes, holds), byHalf(ofOnlyStore(roll), holds));
  }

  /** Whether these processes are enough to vouch. */
  public static boolean vouch(Rolls rolls, Set<String> vouching) {
    return !rolls.each().isEmpty() && rolls.each().stream().allMatch(roll -> vouch(roll, vouching));
  }

  private static boolean vouch(Set<String> roll, Set<String> vouching) {
    Set<String> nodes = nodes(roll);
    return most(nodes, vouching)
        && stores(Sets.intersection(nodes, vouching)) >= Math.min(2, stores(nodes))
        && most(ofOnlyStore(roll), vouching);
  }

  /** Whether this roll would have a use for the node's second agent. */
  static boolean needsSecondAgent(Set<String> roll, String node) {
    return roll.contains(node) && stores(nodes(roll)) == 1;
  }

  /** The highest mark that half of the nodes hold. */
  private static long byHalf(Set<String> nodes, ToLongFunction<String> holds) {
    long[] marks = nodes.stream().mapToLong(holds).sorted().toArray();
    return marks.length == 0 ? Long.MAX_VALUE : marks[marks.length / 2];
  }

  /** The highest mark that every node holds, leaving out those of one of several stores. */
  private static long byAllButOneStore(Set<String> nodes, ToLongFunction<String> holds) {
    return nodes.stream()
        .collect(toMap(StoreSpec::storeOfNode, holds::applyAsLong, Math::min))
        .values()
        .stream()
        .sorted()
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  private static boolean most(Set<String> nodes, Set<String> vouching) {
    return 2 * Sets.intersection(nodes, vouching).size() > nodes.size();
  }

  /** Second agents count only where no other store could stand in for a first that is down. */
  private static Set<String> ofOnlyStore(Set<String> roll) {
    Set<String> nodes = nodes(roll);
    return stores(nodes) > 1 ? nodes : roll;
  }

  private static Set<String> nodes(Set<String> roll) {
    return roll.stream().filter(name -> NodeSpec.identityOf(name).equals(name)).collect(toSet());
  }

  private static long stores(Set<String> nodes) {
    return nodes.stream().map(StoreSpec::storeOfNode).distinct().count();
  }
}
