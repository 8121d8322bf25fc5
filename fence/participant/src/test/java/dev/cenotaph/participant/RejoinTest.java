package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.RecheckOrder;
import org.junit.jupiter.api.Test;

/** A node that keeps running while the authority is recovered. */
class RejoinTest extends Scenario {
  @Test
  void confirmsAgainWhatTheAuthorityForgot() {
    authority.fence("gone");
    pass(1000);
    authority.recover();
    authority.fence("next");
    pass(2000);

    assertThat(authority.confirmed).isEqualTo(Positions.range(1, 2));
    assertThat(authority.incarnation).isEqualTo(1);
    assertThat(write(new Row("live", 1)).admitted).hasSize(1);
  }

  @Test
  void outlastsAnAuthorityThatForgotItsStart() {
    authority.forgotStart = true;
    authority.fence("gone");
    pass(2000);
    assertThat(node.condition()).isNotEqualTo(Condition.SUPERSEDED);

    authority.recover();
    pass(2000);
    assertThat(authority.confirmed).isEqualTo(Positions.of(1));
    assertThat(write(new Row("live", 1)).admitted).hasSize(1);
  }

  @Test
  void withdrawsAgainAConfirmationWhoseLapseTheAuthorityForgot() {
    long erasure = authority.fence("gone");
    pass(1000);
    rows.add(new Row("gone", 1));
    sweeperSkips.add("gone");
    RecheckOrder.Builder recheck = RecheckOrder.newBuilder().setNumber(1).setPosition(erasure);
    authority.directives = Directives.newBuilder().setVersion(1).addRechecks(recheck).build();
    pass(2000);
    assertThat(authority.confirmed.contains(erasure)).isFalse();

    authority.recover();
    pass(1000);
    assertThat(authority.confirmed.contains(erasure)).isFalse();

    sweeperSkips.clear();
    pass(30_000);
    assertThat(rows).isEmpty();
    assertThat(authority.confirmed.contains(erasure)).isTrue();
    assertThat(authority.finds)
        .extracting(Find::getFinder)
        .containsExactly(Find.Finder.RECHECK, Find.Finder.RECOVERY);
  }

  @Test
  void servesNothingUntilItHasSweptWhatItMayHaveConfirmed() {
    write(new Row("gone", 1));
    sweeperSkips.add("gone");
    authority.fence("gone");
    pass(1000);
    assertThat(node.condition()).isEqualTo(Condition.SERVING);

    authority.recover();
    var read = node.gate().read(filter -> completedFuture(0));
    pass(1000);
    assertThat(node.condition()).isEqualTo(Condition.QUARANTINED);
    assertThat(read).isNotDone();
    assertThat(node.gate().read(filter -> completedFuture(0))).isCompletedExceptionally();

    sweeperSkips.clear();
    pass(10_000);
    assertThat(node.condition()).isEqualTo(Condition.SERVING);
    assertThat(rows).isEmpty();
    assertThat(read).isCompleted();
  }
}
