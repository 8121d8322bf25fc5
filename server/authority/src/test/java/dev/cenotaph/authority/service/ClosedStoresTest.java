package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.protocol.v1.Standing;
import org.junit.jupiter.api.Test;

class ClosedStoresTest extends AuthorityFixture {
  @Test
  void afterATotalLossNoNodeStartsUntilTheLostErasuresAreRepeated() {
    Command.Builder recovery = Command.newBuilder().setFormat(FenceState.FORMAT);
    recovery.addChangesBuilder().getRecoverBuilder().setRevision(1L << 40).setTotalLoss(true);
    cluster.commit(recovery.build().toByteString());
    assertThatThrownBy(this::startLedger).hasMessageContaining("--holds-only");

    confirmHolds(true);
    erase("ann");
    assertThatThrownBy(this::startLedger).hasMessageContaining("Repeat the lost erasures");

    confirmHolds(false);
    assertThat(startLedger()).isEqualTo(Standing.CURRENT);
  }

  private Standing startLedger() {
    return answer(node(0).participants().start(startRequest("ledger-0", 2, 1))).getStanding();
  }

  private void confirmHolds(boolean only) {
    Control.Builder order = Control.newBuilder().setConfirmHolds(true).setHoldsOnly(only);
    answer(authority.controls().change(order, "olga"));
  }
}
