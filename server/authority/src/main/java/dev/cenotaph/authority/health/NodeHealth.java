package dev.cenotaph.authority.health;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a node serves.
 *
 * @param store null for an authority node
 */
public record NodeHealth(
    String name,
    @Nullable String store,
    String state,
    @Nullable String lastHeardAt,
    List<Copy> copies) {
  /** {@code why} is the copy's own reason for not serving, if it has given one. */
  public record Copy(int shard, String state, @Nullable String why) {}

  boolean serves() {
    return state.equals(NodeStates.SERVING);
  }

  String stateOf(int shard) {
    return copies.stream()
        .filter(copy -> copy.shard == shard)
        .map(Copy::state)
        .findFirst()
        .orElse(state);
  }
}
