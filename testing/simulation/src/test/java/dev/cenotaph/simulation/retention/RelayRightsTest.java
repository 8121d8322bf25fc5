package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayRightsTest extends Scenario {
  @Test
  void aRelayShowsFencesOnlyToStoresInService() {
    bank.erase("ann");
    assertThat(fencesShownTo("old-crm-0")).isEmpty();

    bank.await(authority -> authority.register("old-crm", 1, "operator").thenApply(done -> true));
    assertThat(fencesShownTo("old-crm-0")).containsExactly("ann");

    bank.await(authority -> authority.retire("old-crm", "operator").thenApply(done -> true));
    assertThat(fencesShownTo("old-crm-0")).isEmpty();
  }

  private List<String> fencesShownTo(String node) {
    List<Fence> shown = new ArrayList<>();
    bank.relay(
        BarrierRequest.newBuilder()
            .setRound(1)
            .setFrom(Incarnation.newBuilder().setNode(node))
            .build(),
        reply -> shown.addAll(reply.getFencesList()));
    pass(2);
    return shown.stream().map(Fence::getSubject).toList();
  }
}
