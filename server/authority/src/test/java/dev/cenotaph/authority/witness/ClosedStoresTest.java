package dev.cenotaph.authority.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.protocol.v1.Standing;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClosedStoresTest extends AuthorityFixture {
  @BeforeEach
  void recoverFromATotalLoss() {
    complete(erase("di"), "di");
    Hold.Builder hold = Hold.newBuilder().setSubject("bo");
    answer(authority.controls().change(Control.newBuilder().setPlace(hold), "olga"));
    // It comes after the confirmations, which the fixture dates at about 1,000.
    Command.Builder recovery = Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(2_000);
    recovery.addChangesBuilder().getRecoverBuilder().setRevision(1L << 40).setTotalLoss(true);
    cluster.commit(recovery.build().toByteString());
  }

  @Test
  void aRepeatedErasureThatStillWaitsKeepsTheStoresClosed() {
    confirmHolds(true);
    answer(authority.erase(List.of(change("bo", 0)), "olga"));
    assertThatThrownBy(() -> confirmHolds(false)).hasMessageContaining("--despite-waiting");
    assertThatThrownBy(this::startLedger).hasMessageContaining("Repeat the lost erasures");

    Control.Builder order = Control.newBuilder().setConfirmHolds(true).setDespiteWaiting(true);
    answer(authority.controls().change(order, "olga"));
    assertThat(startLedger()).isEqualTo(Standing.CURRENT);
  }

  @Test
  void aLostReopeningCanBeRepeatedBeforeAnyStoreSweeps() {
    confirmHolds(true);
    List.of("ann", "cy").forEach(this::erase);
    assertThatThrownBy(() -> answer(authority.reopen(change("ann", 2), "olga")))
        .hasMessageContaining("--repeats-lost");
    assertThat(
            answer(authority.reopen(change("ann", 2), Requester.named("olga"), true))
                .getGeneration())
        .isEqualTo(3);

    confirmHolds(false);
    assertThatThrownBy(
            () -> answer(authority.reopen(change("cy", 2), Requester.named("olga"), true)))
        .hasMessageContaining("not complete");
  }

  @Test
  void thatTakesNobodysWordIfTheErasureWasOnceComplete() {
    assertThat(answer(authority.reopen(change("di", 2), "olga")).getGeneration()).isEqualTo(3);
  }

  @Test
  void afterATotalLossNoNodeStartsUntilTheLostErasuresAreRepeated() {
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
