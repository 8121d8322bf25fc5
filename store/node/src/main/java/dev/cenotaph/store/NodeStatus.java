package dev.cenotaph.store;

import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sums up a node's copies. */
public final class NodeStatus {
  private NodeStatus() {}

  /**
   * The node serves if all its copies do. Its offsets and counts are their sums, and its lag is the
   * largest.
   */
  public static StoreStatus of(List<Store> copies) {
    List<StoreStatus> each = copies.stream().map(Store::status).toList();
    if (each.size() == 1) {
      return each.get(0);
    }
    return new StoreStatus(
        reason(copies, each, StoreStatus::notServing),
        reason(copies, each, StoreStatus::notFollowing),
        sum(each, StoreStatus::durableOffset),
        sum(each, StoreStatus::appliedOffset),
        sum(each, StoreStatus::logStartOffset),
        each.stream().mapToLong(StoreStatus::replicaLagMs).max().orElse(0),
        sum(each, StoreStatus::replayedRecords),
        sum(each, StoreStatus::replayRefusedRecords));
  }

  /** A reason that all the copies share is the node's. Any other names its shard. */
  private static @Nullable String reason(
      List<Store> copies, List<StoreStatus> each, Function<StoreStatus, @Nullable String> of) {
    String first = each.isEmpty() ? null : of.apply(each.get(0));
    if (each.stream().allMatch(status -> Objects.equals(first, of.apply(status)))) {
      return first;
    }
    var reasons = new StringJoiner(". ");
    for (int i = 0; i < each.size(); i++) {
      String reason = of.apply(each.get(i));
      if (reason != null) {
        reasons.add("Shard " + copies.get(i).shard() + ": " + reason);
      }
    }
    return reasons.toString();
  }

  private static long sum(List<StoreStatus> each, ToLongFunction<StoreStatus> part) {
    return each.stream().mapToLong(part).sum();
  }
}
