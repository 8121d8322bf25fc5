package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.shards.Cuts;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The splits that any survivor knows of. A state that lacked one would send a child's subjects to
 * its parent, which has dropped their rows, and would take the parent's receipts as proof.
 *
 * @param known the states that the surviving disks, the backup and the store nodes hold
 */
record SurvivingSplits(List<StoreSpec> stores, List<ShardState> known) {
  /** In the order in which to apply them. A step that the state has already taken does nothing. */
  List<SplitStep> steps() {
    return stores.stream()
        .filter(store -> store.primary() == null)
        .flatMap(store -> stepsOf(store).stream())
        .toList();
  }

  /** A replica is another team's store, so its word alone splits nothing. */
  private List<SplitStep> stepsOf(StoreSpec store) {
    List<String> replicas =
        stores.stream()
            .filter(other -> store.name().equals(other.primary()))
            .map(StoreSpec::name)
            .toList();
    List<ShardState> own = statesOf(List.of(store.name())).toList();
    int shards =
        own.stream()
            .mapToInt(ShardState::getModulus)
            .filter(modulus -> modulus <= Cuts.MAX_SHARDS)
            .max()
            .orElse(0);
    List<SplitStep> steps = new ArrayList<>();
    for (int from = store.shards(); 2 * from <= shards; from *= 2) {
      int to = 2 * from;
      boolean cutting =
          to == shards
              && Stream.concat(own.stream(), statesOf(replicas))
                  .filter(state -> state.getModulus() == to)
                  .allMatch(state -> state.getSplit() == SplitPhase.CUTTING);
      SplitStep.Found.Builder found =
          SplitStep.Found.newBuilder()
              .addAllReplicas(replicas)
              .setPhase(cutting ? SplitPhase.CUTTING : SplitPhase.CLEANING);
      own.stream()
          .filter(state -> state.getModulus() == to && state.hasCut())
          .forEach(state -> found.putCuts(state.getShard() % (to / 2), state.getCut()));
      steps.add(
          SplitStep.newBuilder()
              .setStore(store.name())
              .setFromShards(from)
              .setFound(found)
              .build());
    }
    return steps;
  }

  private Stream<ShardState> statesOf(List<String> names) {
    return known.stream().filter(state -> names.contains(SurvivingLayout.storeOf(state)));
  }
}
