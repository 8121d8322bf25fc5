package dev.cenotaph.store;

import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sums up a node's copies. */
public final class NodeStatus {
  private NodeStatus() {}

  /** The node serves if all its copies do. Its offsets and counts are their sums. */
  public static StoreStatus of(List<Store> copies) {
    List<StoreStatus> each = copies.stream().map(Store::status).toList();
    if (each.size() == 1) {
      return each.get(0);
    }
    return new StoreStatus(
        notServing(copies, each),
        null,
        sum(each, StoreStatus::durableOffset),
        sum(each, StoreStatus::appliedOffset),
        sum(each, StoreStatus::logStartOffset),
        0,
        sum(each, StoreStatus::replayedRecords),
        sum(each, StoreStatus::replayRefusedRecords));
  }

  /** A reason that all the copies share is the node's. Any other names its shard. */
  private static @Nullable String notServing(List<Store> copies, List<StoreStatus> each) {
    String first = each.isEmpty() ? null : each.get(0).notServing();
    if (each.stream().allMatch(status -> Objects.equals(first, status.notServing()))) {
      return first;
    }
    var reasons = new StringJoiner(". ");
    for (int i = 0; i < each.size(); i++) {
      if (each.get(i).notServing() != null) {
        reasons.add("Shard " + copies.get(i).shard() + ": " + each.get(i).notServing());
      }
    }
    return reasons.toString();
  }

  private static long sum(List<StoreStatus> each, ToLongFunction<StoreStatus> part) {
    return each.stream().mapToLong(part).sum();
  }
}
