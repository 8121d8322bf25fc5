package dev.cenotaph.bench.workload;

import java.util.List;

/**
 * One shard of one store, as it was when the run began. It stands for its children too, which a
 * split leaves on the same nodes.
 *
 * @param number its position among all the cluster's shards
 * @param index its position in its store
 * @param nodes those that hold a copy of it. A drain replaces one
 */
public record Shard(int number, int store, int index, List<Integer> nodes) {
  @Override
  public boolean equals(Object other) {
    return other instanceof Shard shard && shard.number == number;
  }

  @Override
  public int hashCode() {
    return number;
  }

  public boolean replicated() {
    return nodes.size() > 1;
  }

  /** How many copies it needs to serve: its only one, or two of three. */
  public int quorum() {
    return nodes.size() / 2 + 1;
  }
}
