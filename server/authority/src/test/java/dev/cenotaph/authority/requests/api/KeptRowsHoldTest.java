package dev.cenotaph.authority.requests.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Erasure;
import org.junit.jupiter.api.Test;

/** The store "kv" can keep no rows, and all others can. */
class KeptRowsHoldTest {
  private final Erasure.Builder erasure = Erasure.newBuilder();

  private void keep(String store, long untilMs) {
    erasure.addRetainedBuilder().setStore(store).getKeptBuilder().setTable("t").setUntilMs(untilMs);
  }

  private KeptRowsHold hold(boolean unconfirmed) {
    return KeptRowsHold.of(erasure.build(), store -> !store.equals("kv"), unconfirmed);
  }

  @Test
  void itIsAcceptedWhileItCanSaveAnyRowAndNamesThoseThatItMayNot() {
    keep("bank", 1);
    keep("billing", 0);
    erasure.addPendingStores("crm").addPendingStores("kv");

    assertThat(hold(false).possible()).isTrue();
    assertThat(String.join(" ", hold(false).cautions()))
        .contains("erased already", "billing (t)", "waits for crm,")
        .doesNotContain("bank", "kv");
  }

  @Test
  void itIsAcceptedWhileAStoreHasYetToSayWhatItKeeps() {
    erasure.addPendingStores("bank");
    assertThat(hold(false).possible()).isTrue();
  }

  @Test
  void itIsRefusedIfItCanSaveNothingUnlessARecoveryMayHaveLostTheRecord() {
    keep("billing", 0);
    erasure.addPendingStores("kv");

    assertThat(hold(false).possible()).isFalse();
    assertThat(hold(false).cautions()).singleElement().asString().contains("billing (t)");
    assertThat(hold(true).possible()).isTrue();
  }
}
