package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private static final CopyProcess SOURCE =
      CopyProcess.newBuilder().setNode("ledger-0").setLogId(1).build();
  private static final CopyProcess TARGET =
      CopyProcess.newBuilder().setNode("ledger-1").setLogId(2).build();

  @Test
  void afterARecoveryNeitherEndOfAnOnlyCopysMoveSpeaksForTheOther() {
    ShardState moving = ShardState.newBuilder().addInSync(SOURCE).addInSync(TARGET).build();
    assertThat(new Coverage(moving, List.of(SOURCE)).gap()).isNull();

    ShardState recovered = moving.toBuilder().setAnyPair(true).build();
    assertThat(new Coverage(recovered, List.of(SOURCE)).gap()).contains("ledger-1");
    assertThat(new Coverage(recovered, List.of(TARGET)).gap()).contains("ledger-0");
    assertThat(new Coverage(recovered, List.of(SOURCE, TARGET)).gap()).isNull();
  }

  @Test
  void anEndThatHasLostItsLogCannotSayWhatItCommittedAlone() {
    ShardState recovered =
        ShardState.newBuilder().addInSync(SOURCE).addInSync(TARGET).setAnyPair(true).build();
    CopyProcess emptied = TARGET.toBuilder().setBootId(7).setLogId(9).build();

    assertThat(new Coverage(recovered, List.of(SOURCE, emptied)).gap()).contains("lost its log");
  }

  @Test
  void bothEndsMayHaveRestartedAndTheTargetNeedNotBeKnown() {
    CopyProcess unknown = TARGET.toBuilder().clearLogId().build();
    ShardState recovered =
        ShardState.newBuilder().addInSync(SOURCE).addInSync(unknown).setAnyPair(true).build();
    CopyProcess restarted = SOURCE.toBuilder().setBootId(7).build();

    assertThat(new Coverage(recovered, List.of(restarted, TARGET)).gap()).isNull();
  }

  @Test
  void aChildThatNoSurvivorKnewASetOfNeedsAllItsCopies() {
    List<CopyProcess> all = List.of(SOURCE, TARGET, TARGET.toBuilder().setNode("ledger-2").build());
    ShardState.Builder child =
        ShardState.newBuilder().setAnyPair(true).setSplit(SplitPhase.CUTTING);
    all.forEach(copy -> child.addInSyncBuilder().setNode(copy.getNode()));

    assertThat(new Coverage(child.build(), all.subList(0, 2)).gap()).isNotNull();
    assertThat(new Coverage(child.build(), all).gap()).isNull();
    assertThat(new Coverage(child.clearSplit().build(), all).gap()).isNotNull();
  }
}
