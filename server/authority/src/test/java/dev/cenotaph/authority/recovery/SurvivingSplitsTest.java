package dev.cenotaph.authority.recovery;

import static dev.cenotaph.protocol.v1.SplitPhase.CLEANING;
import static dev.cenotaph.protocol.v1.SplitPhase.CUTTING;
import static dev.cenotaph.protocol.v1.SplitPhase.NOT_SPLITTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SurvivingSplitsTest {
  private static final List<StoreSpec> STORES =
      List.of(
          new StoreSpec("ledger", StoreKind.KEY_VALUE, 3, null),
          new StoreSpec("copy", StoreKind.KEY_VALUE, 3, "ledger"));
  private static final Cut CUT = Cut.newBuilder().setOffset(40).build();

  @Test
  void everyEarlierSplitIsRepeatedAndEitherHalfGivesTheCut() {
    List<SplitStep> steps =
        steps(state("ledger", 0, 0, NOT_SPLITTING), state("ledger", 7, 12, CUTTING).setCut(CUT));

    assertThat(steps).extracting(SplitStep::getFromShards).containsExactly(3, 6);
    assertThat(steps)
        .extracting(step -> step.getFound().getPhase())
        .containsExactly(CLEANING, CUTTING);
    assertThat(steps.get(1).getFound().getCutsMap()).isEqualTo(Map.of(1, CUT));
    assertThat(steps.get(1).getFound().getReplicasList()).containsExactly("copy");
  }

  @Test
  void aSplitNeverGoesBackToCuttingOnceACopyMayHaveDroppedRows() {
    assertThat(steps(state("ledger", 0, 6, CUTTING), state("copy", 4, 6, CLEANING)))
        .extracting(step -> step.getFound().getPhase())
        .containsExactly(CLEANING);
  }

  @Test
  void aReplicasWordSplitsNothing() {
    assertThat(steps(state("ledger", 0, 0, NOT_SPLITTING), state("copy", 0, 6, CLEANING)))
        .isEmpty();
  }

  private static ShardState.Builder state(String store, int shard, int modulus, SplitPhase phase) {
    return ShardState.newBuilder()
        .setShard(shard)
        .setModulus(modulus)
        .setSplit(phase)
        .addCopies(CopyPlace.newBuilder().setNode(store + "-0"));
  }

  private static List<SplitStep> steps(ShardState.Builder... known) {
    return new SurvivingSplits(STORES, Stream.of(known).map(ShardState.Builder::build).toList())
        .steps();
  }
}
