package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.config.Lease;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayRouteTest extends Scenario {
  private static final Row ANN = new Row("ann", 1);

  @BeforeEach
  void giveARelay() {
    authority.hasRelay = true;
    restart();
    pass(10);
  }

  @Test
  void theRelayAloneAdmitsWritesAndBringsFences() {
    authority.barriersToMembers = 0;
    assertThat(write(ANN).admitted).hasSize(1);
    authority.fence("ann");
    assertThat(write(ANN).refused).hasSize(1);
    assertThat(authority.barriersToMembers).isZero();
  }

  @Test
  void aRelayThatHidesAFenceLetsNoStaleWriteIn() {
    assertThat(write(ANN).admitted).hasSize(1);
    authority.relayHidesFences = true;
    authority.fence("ann");

    Batch stale = write(ANN);

    KnownBug.expectedToFail("known-25", () -> assertThat(stale.admitted).isEmpty());
  }

  @Test
  void aBusyNodeStillAsksTheAuthorityTwiceASecond() {
    authority.barriersToMembers = 0;
    for (int i = 0; i < 250; i++) {
      write(ANN);
    }
    assertThat(authority.barriersToMembers).isEqualTo(2 * authority.members());
  }

  @Test
  void aReplacedNodeAdmitsNothingThroughItsRelay() {
    authority.incarnation++;
    assertThat(write(ANN).admitted).isEmpty();
    assertThat(node.condition()).isEqualTo(Condition.SUPERSEDED);
  }

  @Test
  void aSilentRelayDelaysOneWriteAndIsUsedAgainOnceItAnswers() {
    authority.relaySilent = true;
    Batch first = write(ANN);
    assertThat(first.admitted).isEmpty();
    pass(25);
    assertThat(first.admitted).hasSize(1);
    assertThat(write(ANN).admitted).hasSize(1);

    authority.relaySilent = false;
    pass(100);
    write(ANN);
    authority.barriersToMembers = 0;
    assertThat(write(ANN).admitted).hasSize(1);
    assertThat(authority.barriersToMembers).isZero();
  }

  @Test
  void aLeaseHolderDoesNotUseIt() {
    store = store.with(new Lease(1, Lease.Use.OUTAGE));
    restart();
    pass(10);
    Arrays.fill(authority.silent, true);
    pass(2000);
    assertThat(write(ANN).admitted).isEmpty();
  }
}
