package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.v1.CopyProcess;
import org.junit.jupiter.api.Test;

class ShardMemoryTest extends Scenario {
  @Test
  void aRestartedCopyTellsARecoveryWhichLogItHas() {
    beginLog(7);
    pass(10);
    restart();

    assertThat(logKnownToARecovery()).isEqualTo(7);
  }

  /** The recovery takes the copy for one that has lost its log, and so stops the shard. */
  @Test
  void soDoesOneThatDiedJustAsItBeganThatLog() {
    beginLog(7);
    pass(10);
    beginLog(8);
    restart();
    long known = logKnownToARecovery();

    assertThat(known).isIn(7L, 8L);
    KnownBug.expectedToFail("open-19", () -> assertThat(known).isEqualTo(8));
  }

  private void beginLog(long id) {
    node.shard().remember(CopyProcess.newBuilder().setNode("ledger-0").setLogId(id).build());
  }

  private long logKnownToARecovery() {
    return node.fenceCopy(0, 0).getKnown().getOwn().getLogId();
  }
}
