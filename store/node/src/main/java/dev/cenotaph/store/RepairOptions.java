package dev.cenotaph.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may decide about a primary's repair.
 *
 * @param from the node whose copy to keep, if not the one that goes furthest
 * @param without the nodes of replicas and other copies that the repair is not to wait for
 */
public record RepairOptions(@Nullable String from, List<String> without) {
  public static final RepairOptions NONE = new RepairOptions(null, List.of());

  public RepairOptions {
    without = Objects.requireNonNullElse(without, List.of());
    checkArgument(without.stream().allMatch(Objects::nonNull), "\"without\" must list node names");
  }
}
