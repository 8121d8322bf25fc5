package dev.cenotaph.authority.requests.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.StoreProgress;
import org.junit.jupiter.api.Test;

class KeptRowsHoldTest {
  private static KeptRowsHold whileWaitingFor(String store, String level) {
    Erasure.Builder erasure =
        Erasure.newBuilder()
            .addPendingStores(store)
            .putStores(store, StoreProgress.newBuilder().setLevel(level).build());
    erasure.addRetainedBuilder().setStore("bank").getKeptBuilder().setTable("ledger").setUntilMs(1);
    return KeptRowsHold.of(erasure.build());
  }

  @Test
  void aStoreThatHasNotSaidWhatItKeepsStopsTheHold() {
    KeptRowsHold hold = whileWaitingFor("crm", "fenced");
    assertThat(hold.possible()).isFalse();
    assertThat(hold.obstacle()).contains("crm");
  }

  @Test
  void aStoreThatHasListedItsKeptRowsOrCannotListAnyDoesNot() {
    assertThat(whileWaitingFor("bank", "fenced").possible()).isTrue();
    assertThat(whileWaitingFor("vendor", "attested").possible()).isTrue();
  }
}
