package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a store's nodes differ from those that it was laid out with. It says which nodes a cluster's
 * files have. Only the authority knows which copies they hold.
 *
 * @param added how many have joined empty. Their numbers follow those of the first nodes
 * @param removed the numbers of those that were drained, which are not used again
 */
public record Roster(int added, List<Integer> removed) {
  public static final Roster UNCHANGED = new Roster(0, List.of());

  public Roster {
    checkArgument(added >= 0 && removed != null, "a roster needs \"added\" and \"removed\"");
    removed = removed.stream().distinct().sorted().toList();
  }

  public Roster withOneMore() {
    return new Roster(added + 1, removed);
  }

  public Roster without(int node) {
    return new Roster(added, Stream.concat(removed.stream(), Stream.of(node)).toList());
  }
}
